# operator-6: `advertise_host` does not default to the host of `listen`

**Found by** an independent model-run test of this release's operator tools.

**Symptom.** A node with a wildcard `viewer_listen` exited.

**Cause.** Each listener fell back on its own host.

**Fix.** A wildcard listener is advertised under the host of `listen`. One that is bound to a specific host keeps it,
since it is reachable nowhere else.

**Cost.** None.

**Test.** `advertise_host_ignores_listen_host.py` fails on 0.2.0 and passed with the fix.
