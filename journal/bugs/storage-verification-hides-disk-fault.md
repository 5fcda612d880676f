# Test failure: a node's verification can repair a corrupt disk before it reports the fault

**Found by** a run of the test suite.

**Symptom.** `rebuild/failing_disk_is_not_scrubbed.py` ended in a setup error once in four runs: node-1 never reported that
most of its reads fail.

**Cause.** Eight damaged pieces start a verification of the whole disk, and a scrub of one replica finds several. That
repaired the files before eight viewers' reads had failed. The data is safe in both orders.

**Fix.** That script and `storage/corrupt_disk_counts_as_rebuilt.py` accept either order in their setup, with unchanged
faults and final assertions. A delay of the verification would let a failing disk be replaced more often; it was not tried.

**Cost.** A disk that loses all of its data once may keep its slot.

**Tests.** Those two scripts.
