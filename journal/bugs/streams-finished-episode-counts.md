# connectors-10: A finished playback of a player without reports gets another viewer revoked

**Found by** an independent model-run test with standard players. 0.2.0 has it too.

**Symptom.** With `max_streams=2`, one viewer's next episode revoked the account's other viewer.

**Cause.** Such a player never says that it has left, so its playback is active for 30 minutes, and the limit revoked the oldest start.

**Rejected.** Ending the reservation with the last segment would refuse a seek back from a player that is still showing its buffer. Revoking idle streams first would
revoke a paused viewer instead of an abandoned stream. Waiting until the player's estimated buffer has run out would race with the next episode's start.

**Fix.** The gateway stores a `download_state` in the stream's record: finished when it serves the last video segment, and started again at the next request for video.
The limit keeps the newest stream, and selects finished downloads before the oldest. It revokes as many streams as before, and as soon. A report, a resume and the end
of the reservation clear the state.

**Not covered.** A player without reports that leaves in the middle of a title looks like a paused one, so the oldest stream goes, as documented.

**Cost.** A player that has buffered its title to the end can be revoked before an older, abandoned stream; it plays on, but cannot seek outside its buffer. If the
state changes between two concurrent checks of one account, both streams can be revoked. One more synced position write for each finished download, and an additive
field in position records, the viewer protocol and grants.

**Tests.** `known/finished_episode_revokes_other_viewer.py` failed before and passes. `AccountTest.ALimitRevokesAFinishedDownloadBeforeAnOlderStream` and
`AccountTest.ALateCheckKeepsTheNewestStreamEvenIfItsDownloadHasFinished`.

**Later.** Two overlapping checks no longer disagree; see [streams-abandoned-requests.md](streams-abandoned-requests.md).
