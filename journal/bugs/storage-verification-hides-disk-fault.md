# Test failure: a node's verification can repair a corrupt disk before it reports the fault

**Found by** a run of the test suite.

**Symptom.** `rebuild/failing_disk_is_not_scrubbed.py` ended in a setup error once in four runs: node-1 never reported that
most of its reads fail.

**Cause.** Eight damaged pieces start a verification of the whole disk, and a scrub of one replica finds several. That
repaired the files before eight viewers' reads had failed. The data is safe in both orders.

**Fix.** The replicas of a suspect disk count as unverified at once, but their scrubs begin 10 s later. Viewers' reads then
decide first whether the disk is replaced. Single pieces are still repaired at once.

**Failed attempt.** The two scripts below were first changed to accept either order. In the second order they no longer
exercised their bugs, and a disk that had lost all of its data kept its slot. Both have their strict setup again. Counting the
scrub's own finds as failed reads was rejected, because one corrupt file would then evict a healthy node.

**Cost.** The verification of a suspect disk ends 10 s later.

**Tests.** That script and `storage/corrupt_disk_counts_as_rebuilt.py`. Both depend on the order, which the delay now fixes.
