# operations 3: The packaged configurations do not work on a head-end's own machine

**Found by** an independent model-run test of the operator's tools.

**Symptom.** "TLS: wrong version number" where the host's name resolves to loopback.

**Cause.** In the mode `auto`, clients encrypted `https://` on loopback, but listeners never did.

**Fix.** A listener with a certificate reads the first three bytes of a loopback connection and accepts a handshake too.
The example's etcd endpoints have `https://`, for the reverse case.

**Cost.** Such a connection is closed if it sends nothing for 10 s.

**Test.** `tests/reproductions/operations/https_url_fails_on_headend_host.py` fails on 0.2.0 and passed with the fix.
