# L2: A process with a duplicate name took the slot of a node in maintenance

**Found by.** An independent model-run test that followed up the other tests' leads.

**Symptom.** An empty machine had the slot 0.8 s after the real node stopped, which was then refused.

**Cause.** The name's record went to whoever registered while its holder was silent, and a new disk under that name got
the slot at once.

**Fix.** The duplicate exits, as in [storage 6](storage-copy-of-spare-evicts-holder.md). A new disk at another address
waits for `spare_delay_s` and the end of the maintenance. A member of the group takes its name back from a node that is
none.

**Cost.** A replacement machine with another address starts its rebuild after `spare_delay_s`.

**Tests.** `tests/reproductions/leads/duplicate_name_takes_slot_in_maintenance.py` fails on 0.2.0 and passed with the
fix. `AssignmentTest.ANodeInMaintenanceTakesItsNameBackFromADuplicate` starts the duplicate during the maintenance.
