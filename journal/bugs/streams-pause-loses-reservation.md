# streams 4: A paused playback loses its reservation after a gateway restart (also G16)

**Found by** an independent model-run test of streams and accounts.

**Symptom.** The unpause was refused after 30 s.

**Cause.** Only the group with the position knew of the pause. And a resume through a link kept `link_id` 0, which marks
a native viewer.

**Fix.** A secondary group's owner reads the pause from the primary group's nodes. A resume stores its link, and the
reservation follows it.

**Cost.** One read every 30 s for each such pause.

**Test.** `tests/reproductions/streams/paused_playback_loses_reservation.py`,
`tests/reproductions/gateway/pause_loses_second_group.py` fail on 0.2.0 and passed with the fix.
