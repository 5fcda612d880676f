# An nginx edge truncates the responses of another nginx on its machine

**Found by.** `test_playback_availability_holds_through_restart`, in a parallel run with the tests of the CDN edges.

**How it showed.** All eight FFmpeg players got 820 to 822 of 960 frames, and exited with status 0.

**Cause.** nginx makes its user the owner of its temporary directories when it starts. `cdn-nginx.conf` left them at the
defaults in `/var/lib/nginx`, and the edge ran as another user than the load balancer. That could then create no
temporary file, and ended each response where its buffers were full. The first guess, a response that the gateway's stop
had cut, was wrong: it does not explain why all players lost the same frames.

**Fix.** The edge keeps its temporary files under `@directory@`.

**Cost.** None.

**Tests.** With an edge started as root 15 s into the test, it fails with 820 to 822 frames before the fix, and passes after it.
