# streams 3: A playing stream is missing from its account's list

**Found by** an independent model-run test of streams and accounts.

**Symptom.** It left the list 32 s after a resume, and escaped `max_streams`.

**Cause.** The search merged a secondary group's release into the stream's record.

**Fix.** Only the release in the group of the stream's position counts. The copy of a removed group omits its secondary
releases.

**Cost.** None.

**Test.** `tests/reproductions/streams/playing_stream_missing_from_account.py` fails on 0.2.0 and passed with the fix.
