# clients-1: mpv counts as two streams

**Found by** an independent model-run test of the clients.

**Symptom.** Another viewer within the limit was revoked.

**Cause.** mpv requests a link's manifest twice, and each request admitted a stream.

**Fix.** For a link with `max_streams`, the gateway answers a request for the manifest with the link's playback that no
player has used yet.

**Rejected or left.** Counting a playback only from its first segment would need a head-end at that request.

**Cost.** Two devices that open one limited link within the same round trip share a playback.

**Test.** The tester's script `mpv_counts_as_two_streams.py` failed before the fix and passed with it.
