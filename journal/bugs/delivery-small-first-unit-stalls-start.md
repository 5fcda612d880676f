# D1: A small first unit makes a viewer stall two seconds after its first frame

**Found by** an independent model-run test of delivery: a black leader of 12 kB before units of 1 MB, on a shaped downlink, without a fault.

**Cause.** A transfer that fits in a shaper's burst shows any speed, and the estimator took it for a lower bound. The viewer
started at once and requested the next two units together. The estimator also ignored the slowest sample, which was the only true one.

**Fix.** Samples under 1 MB predict only units of up to twice their length; a longer unit is assumed to arrive in real time, the
least that the promise covers. The slowest sample is ignored only if the others are long enough to predict it. Until the
measurement is conclusive, the units of the first buffer are requested one after another, and a short first sample is dropped when
the second arrives. That last rule came from a failing case with equal units inside the burst.

**Cost.** A fast viewer waits for the second unit if it is over twice as long as the first.

**Tests.** `delivery/small_first_unit_stalls_start.py`, and `FirstUnitTest` for four lengths and three downlinks.
