# A stall with two parities, a partial partition and a slow link

**Found by** the simulator, in 1 of 10,040 seeds on three builds. **Fixed.**

| Seeds | Build | Failed |
|---|---|---|
| 20001 to 23000 | eda30fa4 | 0 |
| 30001 to 32620, 40001 to 42700 | c4f076ae | 1: `stripecast-simulate --seed 42224` |
| 50001 to 51720 | 9ff6b0b2 | 0 |

The seed passes on the other two builds, whose messages and timing differ.

**Symptom.** In a 7+2 group, slot 5 loses its packets to and from four of its eight peers, and slot 3's link falls to 0.16 of its rate at the same instant. A viewer resumes 1.2 s later, and stalls at unit 28.

**Cause.** The hedged request went to the node that had just failed the unit. Four failed links are no majority, so nobody suspects slot 5, and the viewer bypassed a slow chain only if the storing slot was suspected or had failed its connection.

| Time to the deadline, s | Event |
|---|---|
| 4.3 | Slot 5 reads unit 28. Its audio is on slot 1, beyond the partition, and so are too many inputs to reconstruct it. Slot 5 answers every probe |
| 1.35 | Slot 5 reports the failure. The viewer asks the first alternate sender, which is the slow slot 3 |
| 1.02 | Slot 3 has not answered, and the viewer sends its hedged request to slot 5 |
| 0 | Neither has delivered |

**Wrong guess.** Slot 5 was taken for an input of a hedged chain for a unit of slot 3. The log's "hedged unit 28 of slot 3" names the late sender, not the storing slot.

**Fix.** Once the storing slot has failed a unit, the hedged request is a chain through the other alternate sender, as for a suspected slot. With one parity there is no such chain, and nothing changes.
On c4f076ae with only this change, the seed is identical up to that request, the unit arrives 0.87 s before its deadline, and the seed passes.

**Not tried.** Slot 5 could fail the unit as soon as the audio's slot and too many inputs are silent to it, about 3 s earlier. That would also change every group with one parity, where silent peers may only be paused.

**Test.** `DualParityStreamSessionTest.BypassesASilentAlternateSenderAfterTheStoringSlotHasFailedTheUnit` fails without the fix.
