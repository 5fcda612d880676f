# K2, storage 14 (remainders): A loss of etcd forgets a new retirement, and the mount point of a node without a slot

**Found by** a model-run review of those fixes.

**Symptom.** A node that was retired just before the loss became a spare again. A spare or a retired node that started without
its mount joined on the parent file system.

**Cause.** The retirement reached the nodes only after its acknowledgement, and that mount point never did.

**Fix.** A retirement is acknowledged when the witnesses have its stamp. The stamp also lists the mount points of the nodes without
a slot. A node that registers before the stamp is restored is then no spare, and is told to register again, which stops it.

**Cost.** `nodes retire` needs a majority of the witnesses. The stamp grows by about 50 bytes for each retired name, and for each spare
with a mount point.

**Test.** `CatalogRestoreTest.KeepsARetirementThatIsAcknowledgedJustBeforeTheLoss` and `MissingMountTest` fail without the fix.
