# After a restore, a player that had resumed since the snapshot gets 403

**Open. Found by** an independent test of the fixes for backups and renewals, by a model. 0.4.0 let that player continue.

**Cause.** A renewal may now name no epoch above the record's, because an evicted device could otherwise guess one and get the current viewer's ticket. A restored record has the snapshot's epoch, and the player a later one.

**Why the fix stays.** The old bug was a leak. This one is a refusal after a disaster, and a resume through the signed URL works.

**What a fix needs.** Accepting any epoch for a restored record is not enough. The player repeats its epoch in each renewal, so the record must adopt it, and the record's end and height limit are those of the earlier viewer. The gateway
would have to send the limits of the player's own URL, as in a resume. That was not tried.

**Test.** `tests/known_issues/cases/resumed_player_is_refused_after_restore.py`.

The same test found that a backup refuses to run if 0.4.0 has restored the cluster and a title is deleted before the first new backup. That release's snapshot has no title id, and its object has the lost cluster's, so the deletion
cannot be shown to concern the saved title. Nothing is deleted, and `--drop-missing` overrides it. This is open too, and has no test, because it needs the programs of 0.4.0.
