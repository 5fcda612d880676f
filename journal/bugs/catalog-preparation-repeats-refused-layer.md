# Lead: `titles prepare` never ends if a layer does not fit on one disk

**Found by** a model's reading of the code during a test of the procedures, and then reproduced on real processes with small disks and large units.

**Symptom.** The command waited for good, while the head-end logged "cannot mirror replica" twice a second.

**Cause.** The planner compares a layer's mean share with the free space, but one slot's share can be larger. It planned each refused layer or copy again.

**Fix.** The title's record keeps what a full disk has refused. The preparation does without it, and exits 1 if the audience then does not fit. The next
`prepare` or a replacement clears the list.

**Rejected.** A margin for the largest share: no figure in the catalog bounds it usefully.

**Cost.** One additive field, only in etcd. Space that becomes free later is used only after another `prepare`.

**Test.** `procedures/slow/preparation_repeats_refused_layer.py` failed 2 of 2 runs without the fix, and passed 4 of 4 with it.
`PreparationTest.RepeatsNothingThatAFullDiskHasRefused` covers the planner in CI.
