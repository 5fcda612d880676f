# clients-5: after a pause of over 60 s, FFmpeg-based players lose the rest of the film

**Found by** an independent model-run test of the clients.

**Symptom.** A paused player stops reading inside a segment. After 60 s the gateway closes the connection, and FFmpeg then
ends with status 0.

**Cause.** The server's idle timeout also applied to a response that was not read. nginx has the same timeout, but its
kernel holds the whole segment; the gateway keeps the socket's queue short.

**Fix.** A download may stay unread for 12 h, the time that a playback's URL allows for pauses. G11's budget bounds the
memory, and TCP still detects a dead peer.

**Cost.** A paused player of that kind holds one segment and one descriptor in the gateway.

**Tests.** `tests/reproductions/clients/long_pause_truncates_segment.py`.
