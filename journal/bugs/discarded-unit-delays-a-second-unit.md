# The unit that a seek had discarded made its second unit late

**Found by** the histories of `loader_seek_starves_beside_dead_node.json`, while its other causes were fixed.

**Symptom.** Three loaders stalled for 0.2 to 0.5 s in the second unit after a seek, while all other units had over 1 s of slack.

**Cause.** A node spaces the deadlines of a stream's jumps by the duration of a unit. A stream's first request at a node is a jump, and so is the first after a seek. If both came within 2 s, the second unit got a deadline
up to 2 s later, and waited behind all queued seeks. The histories do not name the node of the first request, but two of the arrival times match this within 0.1 s, and the third viewer had sought twice.

**Fix.** The time until a jump's deadline counts toward its spacing, up to one unit. See [the decision](../request-deadlines.md#the-spacing-of-jumps), which has the cost.

**Test.** `QueuedSeekTest.TheUnitThatASeekHasDiscardedDoesNotDelayItsSecondUnit`.
