# A revocation succeeded while a cut-off group served the stream

**Found by** an independent test of accounts and rights, by a model.

**Symptom.** The head-end lost its route to a group that a gateway still reached. A second device resumed with `allow_stale_position`, the account's revocation got 200, and the first device played on.

**Cause.** Only a move named the previous group, and only until the next ticket. A revocation skipped that group if it was unavailable.

**Fix.** A record names every group that it has left without a final copy, until that group has the later ticket or is removed. A revocation fails until then. [The design](../copy-obligations-and-origins.md) has the options.

**Test.** `CutOffOriginTest.ARevocationFails*`, and `stripecast-simulate --positions`.
