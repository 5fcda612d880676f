# L1: Maintenance was granted while another node repaired known corruption

**Found by.** An independent model-run test that followed up the other tests' leads.

**Symptom.** The group was `full` during the repair, so `nodes maintenance` was granted, and a disk swap lost the title.

**Cause.** A node reported damage only after its repair had failed.

**Fix.** It reports `has_unverified_data` from the first failed read until a later scrub of that replica has ended and
every repairable piece is rewritten. The group is then `rebuilding`, and maintenance and replacement of its other nodes
are refused. A failed disk has the same effect while another slot is suspected.

**Cost.** One corrupt piece shows as `rebuilding` until its replica has been read again, with idle capacity. Admission
and ingest are unaffected.

**Tests.** `tests/reproductions/leads/maintenance_ignores_unrepaired_pieces.py` fails on 0.2.0 and passed with the fix.
`SlotRecoveryTest.KnownDamageRefusesMaintenanceAndReplacementUntilItIsRepaired` adds a restart.
