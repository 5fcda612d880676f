# K35: CPU calibration is taken once, so a busy host at startup lowers capacity

**Found by** a scenario run whose nodes started beside a linter, and had room for 11,632 of 12,000 viewers.

**Cause.** Busy sibling threads and shared caches raise the measured costs, and the node kept them for its lifetime.

**Fix.** The node repeats the calibration after 5 s and then at doubling intervals of up to 10 min, and keeps the lowest costs. A
machine that becomes slower is covered by the measurement under load, as before.

**Cost.** Each calibration blocks the loop for about 10 ms.

**Test.** `CpuMonitorTest.ABusyHostAtTheStartDoesNotLowerTheCapacityForGood`. The full-size run was not repeated.
