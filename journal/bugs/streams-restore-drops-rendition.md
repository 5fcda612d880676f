# runbooks-1: A playback that starts during a restore of the catalog lacks a rendition for the whole film

**Found by** an independent model-run test of the runbooks.

**Cause.** Groups are restored one at a time, and a rendition without a serving replica was skipped.

**Fix.** While the catalog is incomplete, an adaptive start that would lack a rendition gets `unavailable`, and a
secondary group's rendition is not dropped. A group that is down ends that wait after 10 s.

**Cost.** Such starts wait for the restore.

**Test.** `StreamServiceTest.AnAdaptiveStreamWaitsForARenditionThatIsBeingRestoredUnlessItsGroupIsDown` forces the order
of `runbooks/slow/etcd_restore_drops_rendition.py`.
