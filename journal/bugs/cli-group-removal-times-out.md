# record-7: `groups remove` exits 1 for a group with more than a day of positions

**Found by** an independent model-run history of clients' requests.

**Symptom.** "failed for 15 s: the positions of group 0 are being copied".

**Cause.** The copy grows with the archive, and the command had only the client's fixed timeout.

**Fix.** The command waits, and says so every 15 s, for as long as the owner reports a running copy. For 10 s after a pass has failed, the
owner reports that failure instead, which ends the command.

A model-run test of that fix found that the command then waited, without a cause, beside a group with no read quorum. The owner now
reports two faulty slots in either group as a failure too; `tests/reproductions/claims/group_removal_never_ends.py` shows it.

**Cost.** None. A change of owner still starts the copy again.

**Test.** `tests/reproductions/record/slow/group_removal_times_out.py` failed for the tester and passed with the fix. It takes 65 s, so it runs by hand.
