# operator-9: `certificates issue` signs with a key that does not belong to the issuer

**Found by** an independent model-run test of this release's operator tools.

**Symptom.** Clients rejected the certificate.

**Cause.** The first certificate of `ca.crt` was taken as the issuer.

**Fix.** The issuer is the certificate that matches `ca.key`; without one, the command fails.

**Cost.** None.

**Test.** `certificate_is_signed_with_wrong_key.py` fails on 0.2.0 and passed with the fix.
