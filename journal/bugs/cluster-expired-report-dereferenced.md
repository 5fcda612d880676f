# Suspected: a head-end crashes if a failing holder's report expires within one round

**Found by** an independent model-run test of the core, by reading.

**Symptom.** Not reproduced. The window is the time between two readings of the clock in one callback.

**Cause.** `SparePolicy::ReplaceFailingHolder` trusted the view's reachability, and looked the report up again at a later
time.

**Fix.** It checks the result. The only other unchecked lookup uses the time of its own list of spares.

**Cost.** None.

**Tests.** `SparePolicyTest`, which passes the two times itself, because the simulated clock does not advance within a
callback. It crashes without the check.
