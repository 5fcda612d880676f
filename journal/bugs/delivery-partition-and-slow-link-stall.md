# A stall with two parities, a partial partition and a slow link

**Found by** the simulator, in 1 of 10,040 seeds on three builds. **Open.**

| Seeds | Build | Failed |
|---|---|---|
| 20001 to 23000 | eda30fa4 | 0 |
| 30001 to 32620, 40001 to 42700 | c4f076ae | 1: `stripecast-simulate --seed 42224` |
| 50001 to 51720 | 9ff6b0b2 | 0 |

The seed passes on the other two builds, whose messages and timing differ.

**Symptom.** In a 7+2 group, slot 5 loses its packets to and from five nodes, and slot 3's link falls to 0.16 of its rate at the same instant. A viewer resumes 1.2 s later, hedges a unit of slot 3 about 1 s before its deadline, and stalls.

**Cause.** Not established. Slot 5 may have been an input of the hedged chain, since another viewer was still hedging that slot's units then.
