# crowds-1: A crowd's change of quality stalls viewers of other titles

**Found by** an independent model-run test of [the prefetch for crowds](delivery-gateway-crowd-stalls.md). When 70 aligned gateway players changed their rendition three times, one or two library viewers of another title stalled in 2 of 5 runs.

**Cause.** A new feed starts its clock when its first unit arrives. Its next units then have deadlines 2 and 4 s away, while other viewers' units are released with 4 s. The first unit's node starts such clocks at its link rate,
so for seconds the next node gets a full link of units that overtake the other viewers'.

**Fix.** After a change of quality in a crowd, the clock starts only once the buffer is full. Those units stay in the startup class, which yields to deadlines. The player's response waited for them already.

| Simulated, 60 players, three changes; no dead node, and each of eight | Runs in which a viewer of another title stalled | The crowd's longest stall, s |
|---|---|---|
| Before | 2 of 9 | 4.4 to 18.9 |
| After | 0 of 9 | 4.1 to 17.5 |

**Failed attempts.**

- Nodes demoted the units of a crowd beyond a backlog. At 2 s, which admission allows, that changed nothing. Below it, other titles were safe, but a crowd that had not stalled did.
- Requesting all three units before the first has arrived protected the library's viewers too. On a gateway that was 80% full, it lowered the slack of its other players from 0 to -3.5 s.
- Holding the clock after a seek as well, tried together with a lead without spare capacity, stalled a crowd on a full gateway that played with that lead alone.

**What remains.** [The crowd itself stalls](delivery-gateway-crowd-without-prefetch.md), and on a nearly full gateway so can that gateway's other players, as before.

**Cost.** In a crowd, the prefetch of the new rendition begins two units later.

**Test.** `DeadNodeGatewayCrowdTest.PlayersThatChangeQualityTogetherDoNotStallOtherTitles`.
