# G12: TLS 1.3 accepts `max_fragment_length` and then ignores it

**Found by** an independent model-run test of the gateway: `openssl s_client -maxfraglen 4096` aborted its download.

**Cause.** OpenSSL negotiated the extension, and Stripecast's own record layer then sent records of 16 KiB.

**Fix.** OpenSSL keeps the records of such a connection.

**Cost.** Those connections are encrypted on the event loop, with OpenSSL's slower cipher.

**Tests.** `TlsRecordTest.LeavesANegotiatedFragmentLengthToOpenSsl` failed before the fix and passes now, as does
`gateway/tls_ignores_max_fragment_length.py`.
