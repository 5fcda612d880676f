# K12: A start waits over 8 s for a sender at a third to all of the bitrate

**Found by** 2 of 75,000 seeds of an early simulator. A directed test repeats it: with units of 3 s and one slow path, starts waited 7.1 and 8.6 s.

**Cause.** Until the downlink is measured, a unit may take three times its duration, because a slow viewer looks the same.

**Fix.** A start that has waited 3 s for a single sender, at less than 1/1.2 of real time, gets one hedged request. The two senders are then compared directly, and a
hedge that has sent for only a part of a round is not judged slower. A first version ignored the unit's duration, and its hedge stalled a sufficient downlink with frames of 8 s.

**Cost.** A viewer below 0.83 of the bitrate may cause one reconstruction at its start.

**Test.** `SlowFirstSenderTest`, which passes 50 of 50 seeds.
