# A drain waited for the viewers of a partial copy that had been given up

**Found by** filling a disk of a partial copy's group under three viewers, and then draining that group.

**Symptom.** The viewers played on, but none moved, so the drain would have lasted as long as their films and pauses. So would a drain of the source's group.

**Cause.** A drain moved the streams of `RETIRING` replicas only. A withdrawn partial replica stays `WRITING` until its last viewer has left, and keeps its source from being erased.

**Fix.** Its streams move when its group is drained, or when its source retires in a drained group. Moving them as soon as the copy is withdrawn was rejected: the source's group is crowded, and they cost it
only the missing share where they are.

**Left.** A stream moves only to another group. If the drain's new copy is in the withdrawn one's group, and there is no third, the source's drain still waits for these viewers.

**Tests.** `WithdrawnCopyTest`, and `TwoGroupWithdrawnCopyTest` for what is left. The test of the source first failed after the fix too: its crowd was still at one position, and exceeded the start rate of the one remaining group.
