# L4: An account's revocation misses a stream whose resume was interrupted

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** The stream stayed `stopped`, and its playback URL worked again later.

**Cause.** The revocation marked only the copy in the group of the newest ticket, to which nothing pointed.

**Fix.** A stream counts as revoked wherever its link's or account's revocation record covers it. Every group's owner
has those records in memory and applies them to each lookup, admission, resume and renewal, before and again after its
write. Streams that 0.2.0 missed are covered by their admission time.

**Cost.** 9 bytes in each record of an account's stream. A revocation is kept for 34 days instead of 32.

**Test.** `tests/reproductions/leads/interrupted_resume_escapes_revocation.py` fails on 0.2.0 and passed with the fix.
