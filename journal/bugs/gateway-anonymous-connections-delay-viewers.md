# K23: An anonymous client delays new connections

**Found by.** A model-run calculation, which was then reproduced.

**How it showed.** With 1,024 descriptors and 1,500 connections that keep sending single bytes, a viewer's new
connection waited 3.8 s.

**Cause.** A full server displaced an anonymous connection only after it had had a second, and a byte restarted the time
that it had spent in the backlog.

**Fix.** The second counts from the connection's establishment, once the server has read all its bytes. With TLS, it
counts from the server's last response.

**Failed attempts and rejected options.** Counting from the establishment alone would displace the handshakes of a whole
group that reconnects to a busy node.

**Cost.** A client that makes the server answer over 2,048 TLS handshakes a second still delays others, as it would by
their CPU time.

**Tests.** `known/anonymous_connections_delay_viewers.py` and
`test_backlog_of_active_anonymous_connections_drains_at_once` fail before the fix.
