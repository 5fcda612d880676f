# Recorder (open): a manifest of a removed group stayed on a node

**Found by** a model-run history of clients' requests, once in eight runs of 300 s.

**Symptom.** A file of 3 kB remained after the node had joined another group.

**Cause.** Suspected: it was written 7 ms before the node lost its slot, and never entered the index.

**Fix.** Not tried yet.

**Cost.** None yet.

**Tests.** None; it has not repeated.
