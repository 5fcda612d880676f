# core-3: The slower of two concurrent ingests reports "Saved" without its subtitles

**Found by** an independent model-run test of the core.

**Symptom.** Exit status 0 and no warning.

**Cause.** Any existing title that a retry found was taken for the client's own lost publish, so the subtitles were not
compared.

**Fix.** A title counts as the client's own only after a publish with an unknown outcome, and the subtitles are compared
for every title that it did not write in this attempt.

**Cost.** None.

**Test.** `concurrent_ingest_drops_subtitles.py` fails on 0.2.0 and passed with the fix.
