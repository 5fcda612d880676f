# K4: Concurrent first ingests of a name's NFC and NFD forms create two titles

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** Five names gave up to ten titles.

**Cause.** The name was resolved before the transaction.

**Fix.** `CatalogStore::UpdateNamedTitle` resolves it within each attempt of the transaction, against the earlier edits
of the same batch too.

**Cost.** None.

**Test.** `tests/reproductions/known/concurrent_ingests_duplicate_accented_name.py` fails on 0.2.0 and passed with the
fix.
