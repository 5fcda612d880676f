# A group with half of its nodes down admits viewers

**Found by** an independent model-run test of recorded histories. With four of eight nodes dead, an admission got a grant. When two nodes of four returned, 23 to 40 new viewers were admitted ahead of stalled ones.

**Cause.** Admission counted only suspected and unrebuilt slots. A suspicion needs a majority, so with half of the group down no slot was faulty, and the [hold after a double fault](shortfall-admissions-follow-double-fault.md) never began.

**Fix.** A slot also counts if the head-end has no report from it, and no reporting node hears it. A node that only the head-end cannot reach still does not count.

**Cost.** A head-end that has had no report of a whole group for 2 s cannot tell that from an outage. If the group is over half full, it then refuses new viewers for 3 s after the reports return.
For the first 2 s of an outage of half of the group, viewers are still admitted, and wait for its end.

**Tests.** `delivery/half_dead_group_admits_viewers.py`, and by hand `delivery/slow/small_group_admits_before_stalled_viewers.py`, which then admitted none during a stall.
