# accounts-8: Playbacks that escaped history 11's revocations survive the upgrade

**Found by** an independent model-run test of the fixes for accounts.

**Symptom.** One played on, and another kept its reservation.

**Cause.** Their records date from after the revocation, and an owner applied loaded revocations only to operations.

**Fix.** A takeover presents its link's signing time. A new owner ends the recovered reservations that a revocation
covers.

**Cost.** One more read when a group changes its owner.

**Test.** The tester's script `upgrade_leaves_playbacks_of_revoked_links.py` failed before the fix and passed with it.
