# One of two groups never got the writes of its outage

**Found by** an independent test of accounts and rights, by a model.

**Symptom.** Group 1 had an outage and returned. After a later abandonment of group 0, a revoked stream resumed, one that had stopped at 100 s resumed at 8 s, and a list omitted a title.

**Cause.** One of two holders suffices for a copy. Only a keyed start left the mark that makes the other catch up, and after the abandonment that one was a quorum alone.

**Fix.** A copy is repeated until both have it. If the group that had it is lost first, etcd shows that: its streams are then stale, and revoked ones stay revoked. [The design](../copy-obligations-and-origins.md) has the options.

**Test.** `MissedWritesTest`, and `stripecast-simulate --positions`.
