# catalog 12: `titles prepare` and `titles release` ignore Unicode normalization

**Found by** an independent model-run test of the catalog.

**Symptom.** "not found" for a title that `export` found.

**Cause.** The route updated the record with the exact name.

**Fix.** It uses `CatalogStore::UpdateNamedTitle`, as every other route that takes a user's name does.

**Cost.** None.

**Test.** `tests/reproductions/catalog/prepare_ignores_name_normalization.py` fails on 0.2.0 and passed with the fix.
