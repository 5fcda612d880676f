# groups-2: A prepared title loses the layers of its intact renditions

**Found by** an independent model-run test of groups.

**Symptom.** One rendition had no intact replica, and another's mirror level fell from 6 to 0 before the release.

**Cause.** The planner skips the preparation of such a title, and only that step protected its additions.

**Fix.** Each rendition of a prepared title is marked in the snapshot, and nothing is reclaimed from it.

**Cost.** None.

**Test.** `groups/damaged_rendition_withdraws_prepared_layers.py`, which fails without the fix.
