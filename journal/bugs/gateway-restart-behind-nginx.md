# players-9: Behind the documented nginx, a restart of a gateway ends a film early

**Found by.** An independent model-run test of players.

**How it showed.** With segments of 10 MB, most FFmpeg players exited with status 0 before the end.

**Cause.** FFmpeg reads a segment at the speed of playback. nginx did not buffer, so the rest was in the gateway, and
nginx cannot repeat a response that it has begun.

**Fix.** The configuration buffers whole responses, and limits the requests of one link in place of the gateway's
response budget.

**Cost.** nginx writes the part of a response beyond 1 MB to a temporary file if the player is slow. A gateway that
stops during the transfer to nginx still cuts that response.

**Tests.** `players/gateway_restart_truncates_film.py` fails before the fix.
