# K29: Halving all links for 8 s stalls 50 to 239 of 765 viewers

**Found by** real runs of `group_wide_throttle.json`, in which 0.1.0 stalled 2 to 4. **Open.**

**Cause.** Not established. An earlier trace showed the link estimate above the link's rate, probably because units of 15 kB rarely last two polls. The simulator stalls no
one in this scenario, so it does not have the cause.

**Tried.** The changes for [K24](delivery-shortfall-stalls-too-many-viewers.md) and [K26](delivery-stalls-begin-late-after-double-fault.md) left it as it was: one real run
on a busy host stalled 91 viewers. The estimator's detection of lateness is unchanged.

**Test.** The scenario shows it in `stalled_viewers`, which it does not bound.
