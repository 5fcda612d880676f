# Open: Two violations in the release's records

**Found by** `history_recorder.py` on ceeaa15, with all faults for 300 s, on a loaded host. Seeds 451, 453 and 454 had no violation. Neither of these was repeated, and no fix was tried.

**Seed 452.** Two resumes of an account's stream were abandoned during an outage of etcd. Its next stream of that title was admitted at 160.7 s and played for 18 s, but the account's positions
then listed the older one. That stream's epoch is also from 160.7 s, so an abandoned resume probably ran late and counted as the latest start. A resume by id gave the right position. It is [fixed](streams-abandoned-requests.md).

**Seed 455.** All servers were killed at 321 s, and one node returned late. A playback started at 328 s and got four segments. The next got 503, "a rendition of the playback has no capacity or
no available group", at 332.5 s. The stream played again at 334.2 s. That error comes from the takeover that accepts an incomplete ticket, so this may be a regression of that fix. The cause is not known.

**Cost.** None, as nothing was changed. **Tests.** None in CI.
