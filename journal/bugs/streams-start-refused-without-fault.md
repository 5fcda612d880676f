# Recorder: A start gets 503 "replica takes no new streams" without a fault

**Found by** a model-run history of clients' requests, once in eight runs of 300 s.

**Cause.** The catalog changed, or differed, between the head-end that chose the replica and the group's owner.

**Fix.** The owner reads the catalog before it rejects a replica. The sender then reads it too and chooses again, in the
new version if the title was replaced.

**Cost.** Up to two reads of etcd in such a start.

**Test.** `CatalogRaceTest`, which forces each order.
