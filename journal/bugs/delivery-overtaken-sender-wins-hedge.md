# The slow sender wins against a hedged request that has almost finished

**Found by** a sweep of `SlowFirstSenderTest` over seeds, in which 8 of 50 waited 10 s or stalled, with one slow path.

**Cause.** A sender's remaining time was computed from the bytes that the viewer still lacked. After a hedge had delivered nine tenths of a unit within one round, the slow
sender therefore seemed on time, and the hedge was fenced. But that sender had all of its own bytes still to send, and a unit is hedged only once.

**Fix.** Each sender is judged by the bytes that it has yet to send.

**Cost.** None.

**Test.** The same sweep, without a failure.
