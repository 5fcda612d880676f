# K26: Stalls begin over 4 s after a double fault has ended

**Found by** real runs of `dead_and_throttled_node.json` and `dead_and_deeply_throttled_node.json`. The simulated run of the first failed too, by 0.26 s,
after the change to [shedding](delivery-shortfall-stalls-too-many-viewers.md).

**Cause.** After the throttle, the node's estimate of its link grew by at most 5% of the configured rate in 150 ms. The node stayed slow, and its group kept
shedding, for 4 s more.

**Fix.** Once the link promptly delivers a quarter more than its last limit, the estimate doubles at each step. The node is at full rate after 2 s.

**Cost.** A link whose limit rises only partly is overloaded for some 100 ms, until the estimate has fallen again.

**Tests.** `LinkRateEstimatorTest.RecoversQuicklyOnceTheLinkDeliversMoreThanItsLimit`. In two simulated seeds of each file, the last underrun began 1.9 to 3.4 s after the
throttle, against 4.3 s in the failed run.

**Real runs.** One run of each with TLS passed. The last underrun began at 37.9 s in `dead_and_throttled_node.json` (bound 40) and at 37.6 s in `dead_and_deeply_throttled_node.json` (bound 39).
The unit test was later seen to fail without the doubling.
