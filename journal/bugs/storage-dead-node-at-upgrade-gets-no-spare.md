# rebuild-8: A node that was dead at the upgrade got no spare on a shared host

**Found by.** A model-run test of this round's storage fixes.

**Symptom.** The group stayed without redundancy. The fix of LIM-15 had introduced this.

**Cause.** The dead slot kept its name as its domain, so the host counted as another slot's domain.

**Fix.** Such a slot counts as being in the domain of its host. A slot may also join a domain that already has two slots
of the group, whose loss is fatal anyway.

**Cost.** None.

**Tests.** The tester's script `upgrade_with_dead_node_gets_no_spare.py` failed before and passed with the fix.
`AssignmentTest.AGroupWhoseSlotsShareAHostGetsASpareOfThatHost` is new.
