# K23 (open): an anonymous client delays new connections

**Found by** a model-run calculation, and then reproduced.

**Symptom.** With 1,024 descriptors and 1,500 connections that keep sending single bytes, a viewer's new connection waits
3.8 s.

**Cause.** A full server displaces an anonymous connection only after it has had a second, and a byte restarts the time
that it spent in the backlog.

**Fix.** Not tried yet. Counting from the connection's establishment would drain the backlog at once, but could displace
the handshakes of a whole group that reconnects.

**Cost.** None yet.

**Tests.** `tests/reproductions/known/anonymous_connections_delay_viewers.py`, expected to fail.
