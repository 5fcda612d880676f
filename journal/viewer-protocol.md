# One schedule message, and one planner on both sides

## Problem

Eight nodes push to one viewer without talking to each other. After a seek, a pause, an exclusion, the return of a slot
or a change of the mirror level, each unit must have exactly one sender, and that sender must know which units the viewer
can XOR in. Connections come and go, so a node can miss any number of these changes.

## Options

| Option | Why not, or why |
|---|---|
| An event for each change (seek, pause, exclude, return) | A node that reconnects needs the whole state anyway, so there would be two ways to reach each state |
| The viewer requests each unit | Simplest, and exact about the buffer, but it is a pull: each unit waits a round trip and a lost request looks like a dead node |
| Every survivor starts its own hop from the schedule | No task messages, but seven nodes must agree on a schedule that reaches them at different times, and rebuild would need a second mechanism |
| **The whole state in every message; the last hop drives the chain** | Chosen. The message is about 40 bytes. `UnitPlanner` is one pure function, and a property test runs it against the assembler for group sizes 3 to 12 |

## Details that took thought

**Who gets position reports.** To all eight nodes would be 48,000 messages a second at 12,000 viewers, eight times the
number of units. Changes go to all nodes; the periodic report goes to four in rotation: the write quorum of three, and
one more because one of them may be dead without the viewer knowing yet.

**A late report must not delay pushes.** A node anchors the playhead at the arrival of a report. If one report is held
up by a retransmission, the node would release late for the next several seconds, stay silent, and be excluded. Within
one `clock_epoch` a report may therefore move the playhead back by only 1% of the elapsed time, enough for clock drift.

**What the viewer downloads at a start.** The starting design gave the viewer the manifest: about 45 KB for a feature
film, three round trips of slow start, and 108 MB for 2,400 simultaneous resumes. It now gets only the timeline (about
3 KB) from two nodes, and each unit's length and ingest checksum come in the slice header. The viewer still verifies
every unit, but against a checksum that the node relays from its hash-verified manifest. That is as strong against
faults and weaker against a lying node, which is outside the trust model.

**Late is not dead, but slow is faulty.** Excluding on lateness turns a seek burst into reconstruction traffic. Not
excluding on it lets a throttled node stall its viewers while it sends announcements on time. Two rules cover both: a node
declares itself lagging only if it is late while *below* its configured link and disk rates, so a flash crowd that
saturates one node does not count; and a viewer gives up on a unit at 1.1 s of slack, below the 1.5 s that the schedulers
protect during a burst.
