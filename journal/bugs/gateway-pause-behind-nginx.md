# playback-5: behind the documented nginx, a pause of over 60 s still loses the rest of the film

**Found by** an independent model-run test of the gateway's fixes.

**Symptom.** With segments of 12 MB, FFmpeg exits with status 0 after a pause of 65 s.

**Cause.** nginx's `send_timeout` is 60 s too; the fix of clients-5 changed only the gateway's.

**Fix.** The documented configuration sets 12 h.

**Cost.** None.

**Tests.** `tests/reproductions/playback/pause_behind_nginx_truncates_segment.py`.
