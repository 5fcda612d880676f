# Loaders' seeks starved beside a dead node

**Found by** an independent test of the data path's limits, by a model. The last two causes showed in the histories once the first was fixed.

**Symptom.** One node was dead, and all viewers sought within 2 s. The p99 wait for a first frame was 13 to 18 s, against 4.5 s for library viewers, and about 20 loaders stalled.

**Causes.**

1. A start's chain timed out after 6 s in the queues.
2. The retry went to the end of the queue, and counted as another jump.
3. A loader that waits asks the gateways, whose requests moved the stream's position at a node. The player's own request for its second unit then counted as a jump, and got a deadline up to 2 s later.
4. Each gateway took such a request for a seek, and fetched up to two further units with a seek's priority, which nobody used.

**Fix.** Only a scheduled chain times out after 6 s, and a start's after 20 s. The retry of a start that the node has failed keeps the first arrival time and is no jump. Jumps are measured against the player's own
previous request. A gateway fetches only the unit that a loader requests. See [the decision](../request-deadlines.md).

**Still open.** In two of four seeds, two or three seeks wait for 10 to 12 s.

**Test.** `QueuedSeekTest.AChainWaitsForItsTurn`, `ASeekKeepsItsRankThroughRetries` and `GatewayFallbackTest`. Only the scenario `loader_seek_starves_beside_dead_node.json` shows the third cause.
