# Recorder: a manifest of a removed group stayed on a node

**Found by** a model-run history of clients' requests, once in eight runs of 300 s.

**Symptom.** A file of 3 kB remained after the node had joined another group. It was written 7 ms before the node lost its slot.

**Cause.** Losing the slot cancelled the rebuild's coroutine. The disk completed the write, but the code that adds the file to the index
never ran, and only indexed files are collected. A renamed layer could leak in the same way, until the next start.

**Fix.** `ReplicaDirectory` owns those operations, so cancelling the caller does not cancel them.

**Cost.** None.

**Tests.** `ReplicaDirectoryTest` cancels both at 50 instants, and fails without the fix. The history was not run again.
