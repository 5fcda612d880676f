# runbooks-8: The changelog said that a removed authority loses its rights at once

**Found by** an independent model-run test of the runbooks.

**Symptom.** A gateway kept its open connection to a head-end whose authority had been removed from its `ca_file`.

**Cause.** The changelog's line for L15 claimed more than that fix and than docs/security.md, which promises the check for
new connections. TLS verifies a server only in the handshake.

**Fix.** The changelog is corrected. Credentials on open connections are tokens, which a key rotation ends.

**Cost.** None.

**Tests.** None; the behavior is the documented one.
