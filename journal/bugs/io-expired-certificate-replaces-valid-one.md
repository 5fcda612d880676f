# L14: A running daemon replaces its valid certificate by an expired one

**Found by** an independent model-run test: after an old file was copied over the certificate, no client could connect.

**Cause.** A reload computed the expiry time, but installed the files regardless. A certificate that was not valid yet had the same effect.

**Fix.** A reload fails if it would replace a valid chain by one that is outside its validity period. It is repeated every 2 s,
so a certificate is loaded when it becomes valid.

**Cost.** None.

**Tests.** `leads/expired_certificate_replaces_valid_one.py` passes. `test_expired_certificate_is_reported_and_replaced_without_a_restart`
relied on the bug to install its expired certificate. It now asserts the refusal, installs a certificate that becomes valid in 2 s and expires
8 s later, and keeps all of its earlier assertions.
