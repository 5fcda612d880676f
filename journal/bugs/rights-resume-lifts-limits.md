# A resume, a repetition or a renewal got more than its viewer was granted

**Found by** independent tests of the manual and of accounts, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A resume without a body played an ended rental, with no end and no height limit | An absent `end_unix_s` or `max_height` was 0, which replaced the stream's | The stream keeps each value that the request omits, and a resume after the kept end gets 403 |
| A keyed admission that was repeated after a resume got the later viewer's ticket, without its own end. So did a numbered resume after a keyed admission | A new viewer replaced only the request id of its own kind, so the other still matched | The record names the superseded id, whose repetition gets 409. Clearing that id would have made the repetition evict the later viewer |
| An evicted device renewed with an epoch that no grant had, and got the current viewer's ticket | Every epoch above the evicted viewer's was accepted | The epoch must be within those of the current viewer's tickets; see [the design](../title-revocation-without-clocks.md) |

**Tests.** `RightsTest.AResumeKeepsTheEnd*` and `ARenewalNeedsAnEpoch*`, the cases of `StreamTransitionTest`, and `test_rights_through_resumes.py`.
