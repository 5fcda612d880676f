# A library viewer stayed over 15 s in a group with three paused nodes

**Found by** the simulator, with `--moves --seed 1003`, in the sanitizer step of the full tests. No release had it.

**Symptom.** Three nodes of a group were paused. One viewer excluded the first, stalled at the second, and had not asked a head-end for another group 15 s after the fault.

**Cause.** Since [the fix for overloads](../message-overload.md), a silent connection whose bytes have reached the node's kernel gets 20 s instead of 4 s if more slots are silent than there are parities. A paused node looks exactly like that.
The second slot therefore did not become faulty, and the group counted as readable. The other trigger, an overdue unit, came 4 s after the stall, because an awaited unit gets a later deadline.
My first guess was the 15 s between renewals; a trace of the conditions showed that none had been requested.

**Fix.** Such a connection is a reason for a renewal too, unless the group defers the stream. Beside a faulty slot, that is when 0.4.0 asked. The connection itself stays open, so the nodes get no further message.

**Test.** `move_simulation` with its seeds 1001 to 1005. Seeds 1001 to 1060 pass with the fix.
