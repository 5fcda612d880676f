# connectors-10 (open): A finished playback of a player without reports counts toward `max_streams`

**Found by** an independent model-run test with standard players. 0.2.0 has it too.

**Symptom.** With `max_streams=2`, one viewer's next episode revokes the account's other viewer.

**Cause.** Such a player never says that it has left, so its playback is active for 30 minutes, and the limit revokes the oldest start.

**Rejected.** Ending the reservation with the last segment would refuse a seek back from a player that is still showing its buffer. Revoking idle streams first would
revoke a paused viewer instead of an abandoned stream, and changes the documented order. A player that reports `stopped` is not affected.

**Not attempted.** The gateway could mark a stream whose last segment it has served, and the limit could revoke such streams first, since
their players need nothing more unless they seek. The mark would need a field in the schedule and in the stream's record.

**Cost.** None.

**Test.** `known/finished_episode_revokes_other_viewer.py`, expected to fail.
