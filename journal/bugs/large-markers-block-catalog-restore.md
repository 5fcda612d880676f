# Four titles with many tracks blocked the catalog's restore

**Found by** an independent test of storage, by a model.

**How it showed.** Four titles in one group had 256 tracks, half of them added one at a time. After a wipe of etcd, the catalog was never restored.

**Cause.** A page had 1,000 markers of any size. Each marker lists every track revision of its title, so the page exceeded the 32 MiB of a message.
The owner's listing for a rebuild had the same limit by count, and its deliveries to a node one of 256.

**Fix.** All three end at 1 MiB (`PageBudget`). A delivery still has all markers of a title that it includes, so that a node never learns of only some.

`GET /v1/titles` had the same mistake: 1,000 titles with 40 tracks were 27 MB, and blocked a head-end for 0.6 s. Its pages end at 1 MiB too.

**Tests.** `MarkerLogTest.PagesOfLargeMarkersAreBoundedInBytes` and `test_large_titles.py`.
