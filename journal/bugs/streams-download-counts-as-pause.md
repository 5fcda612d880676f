# connectors-1 to 3: A gateway's playback counts as paused while it plays, and loses its reservation

**Found by** an independent model-run test with standard players. All three were regressions of the fixes for library pauses and takeovers.

**Symptom.** After 30 minutes of playing, a segment got 404 or a refusal. The triggers were a change of quality by a player without reports, a rendition in a second group
that the player had stopped reading, and a takeover during the pause of a player without reports.

**Cause.** Nodes took the schedule of one download for the player's state. An abandoned session's pause won by its sequence, and only a report could end it.

**Fix.** Every session of a gateway carries the playback's own pause flag, which is set only in the group with the position. For a player without reports, the gateway
stores a pause 15 s after its last segment, and its end at the next, with a version that keeps the position.

**Rejected.** Never storing a pause for such a player, as in 0.2.0: its reservation would end 30 s after a gateway's death.

**Cost.** Two durable writes for each gap of over 15 s between its segments. The fix had [two regressions](gateway-inferred-pause.md).

**Test.** The three scripts in `tests/reproductions/connectors` failed before and pass; `test_player_without_reports_is_paused_between_its_segments`.
