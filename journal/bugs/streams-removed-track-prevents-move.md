# After a change of tracks, no running playback could leave its group

**Found by** an independent test of the clients, by a model.

**Symptom.** After `tracks add --metadata` or the removal of any track, a playback stalled when its group was lost, although the other copy started new ones. A drain waited for it. A library viewer that played a removed dub stalled without an error.

**Cause.** An adaptive ticket covers every track, and a move demanded the same set from the other copy, where the removed one took no streams. For the library viewer, the router replaced "resume the stream" with `unavailable`.

**Fix.** A move drops the tracks that must not prevent it; see [the decision](../copies-through-changes.md#playbacks-with-removed-tracks). The library viewer gets `not_found`. If its group is unreadable but still has a quorum, the owner releases the reservation after 3 s, because a renewal would otherwise succeed for ever.

**Tests.** `test_moves_after_track_changes.py`.
