# A resume got 404 during a replacement and a group's outage

**Found by** the history recorder, once in seed 807. **Open, without a test.**

**Symptom.** A stopped stream's group was down for 3 s, and its title was being replaced. A gateway's resume, which began with both and took 6 s, got 404, "was deleted or replaced", 1.5 s after the
replacement was acknowledged. The title existed throughout. The same request succeeded 0.2 s later, in the new version and at the right position.

**Cause.** Not found. The message is that of `StreamRouter::ListCandidates`. `ReserveVersion` repeats such a failure only if it may change the renditions and `IsReplacedSince` holds. The gateway may also have got the error
from a renewal after its resume had succeeded in the old version.
