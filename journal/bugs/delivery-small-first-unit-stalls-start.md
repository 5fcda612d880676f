# D1: A small first unit makes a viewer stall two seconds after its first frame

**Found by** an independent model-run test of delivery: a black leader of 12 kB before units of 1 MB, on a shaped downlink, without a fault.

**Cause.** A transfer that fits in a shaper's burst shows any speed, and the estimator took it for a lower bound. The viewer
started at once and requested the next two units together. The estimator also ignored the slowest sample, which was the only true one.

**Fix.** A first sample under 750 kB predicts nothing, and later ones only units of up to twice their length; a longer unit is assumed to arrive in real time, the
least that the promise covers. The slowest sample is ignored only if the others are long enough to predict it. Until the
measurement is conclusive, the units of the first buffer are requested one after another, and a short first sample is dropped when
the second arrives. That last rule came from a failing case with equal units inside the burst.

The first version trusted a first sample for units of up to twice its length. An independent model-run test (continuity-2) stalled it with
275 kB in a burst of 256 kB before units of 500 kB.

**Cost.** A fast viewer whose first unit has under 750 kB waits for the second as well. Seeks are not affected.

**Tests.** `delivery/small_first_unit_stalls_start.py`, and `FirstUnitTest` for four lengths and three downlinks, and `ContinuityTest.AFirstUnitThatMostlyFitsInABurstPredictsNothing`.
