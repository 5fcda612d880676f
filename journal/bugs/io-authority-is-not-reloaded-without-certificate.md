# operator-1: A daemon without a certificate never reloads `tls.ca_file`

**Found by** an independent model-run test of the operator's tools, with a gateway behind a local TLS proxy.

**Cause.** The watcher ran only with a certificate, and an empty path made its stream ignore the files after it.

**Fix.** It also runs with only an authority, and reads each file whatever happened to the one before.

**Cost.** None.

**Test.** `gateway_without_certificate_keeps_old_authority.py`.
