# Lead: `verify` fails after a repairing ingest

**Found by** a model-run test of the runbooks, and reproduced in the simulator.

**Symptom.** The title was intact again, but `verify` failed for some seconds, or for as long as the damaged replica's group stayed down.

**Cause.** It also read the damaged replica, which retires only after its streams have ended and its group has stored that.

**Fix.** A title's location marks retiring replicas, and `verify` omits a damaged one whose rendition has a successor.

**Cost.** One more field in the response.

**Test.** `RepairedTitleTest` fails without the fix.
