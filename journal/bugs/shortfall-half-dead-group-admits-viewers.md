# A group with half of its nodes down admits viewers

**Found by** an independent model-run test of recorded histories. With four of eight nodes dead, an admission got a grant. When two nodes of four returned, 23 to 40 new viewers were admitted ahead of stalled ones.

**Cause.** Admission counted only suspected and unrebuilt slots. A suspicion needs a majority, so with half of the group down no slot was faulty, and the [hold after a double fault](shortfall-admissions-follow-double-fault.md) never began.

**Fix.** A slot also counts if the head-end has no report from it, and no reporting node hears it. A node that only the head-end cannot reach still does not count.

**A regression,** found by another model-run test: without any report, every slot counted, so a healthy group refused viewers for 3 s after a short partition of its owner. No slot counts then any more.
One run that killed and restarted all eight nodes still admitted nobody during a stall.

**Cost.** For the first 2 s of an outage of half of the group, viewers are still admitted, and wait for its end.

**Tests.** `delivery/half_dead_group_admits_viewers.py`, and by hand `delivery/slow/small_group_admits_before_stalled_viewers.py`, which then admitted none during a stall.
For the regression, `OwnershipTest.SlotsAreSilentOnlyIfTheReportingNodesDoNotHearThem`, and by hand `delivery/slow/brief_owner_partition_refuses_viewers.py`.
