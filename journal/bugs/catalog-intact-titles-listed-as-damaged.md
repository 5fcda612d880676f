# catalog 11: `titles --damaged` lists intact titles after a head-end starts or wakes

**Found by** an independent model-run test of the catalog.

**Symptom.** Every title was listed for up to a second.

**Cause.** A slot without a recent report counted as faulty.

**Fix.** Before it lists or counts damaged titles, a head-end contacts the nodes of each group that looks unreadable. If
one answers, it waits up to 3 s for the reports.

**Cost.** These two calls take up to 1 s longer while a group is unavailable.

**Test.** `tests/reproductions/catalog/restarted_headend_lists_intact_titles_as_damaged.py` fails on 0.2.0 and passed
with the fix.
