# commands-5: After two disk swaps, `groups abandon` says that the titles are readable

**Found by** an independent model-run test of this release's fixes.

**Symptom.** A lost group could be abandoned only with its new nodes stopped.

**Cause.** A slot that answered counted as one with its data.

**Fix.** A slot does not count if every head-end sees a new holder rebuilding it and none of its former holders.

**Cost.** None.

**Test.** `abandon_refused_after_two_disk_swaps.py` passed with the fix.
