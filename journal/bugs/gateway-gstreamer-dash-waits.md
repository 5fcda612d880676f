# K37 (open): GStreamer waits after a seek in DASH on a full, degraded group

**Found by.** The project's own test of standard players.

**How it showed.** It waited 10 to 17 s with 0.2.0, and now 3 to 8.4 s. From an idle file server it waits 1.8 s. It does not stall afterwards.

**Cause.** GStreamer 1.22 plays only once it has 10 s of media after the target (`calculate_track_thresholds`). Only its HLS
demuxer lowers that, to 1.5 segments; no field of an MPD does. The guarantee gives the units of 10 s from the target's segment at
their deadlines, and a full group with a dead node has little capacity to send them sooner.

**Failed attempts and rejected options.** A guaranteed lead of 12 s instead of 4 s changed nothing: the median wait of nine seeks went
from 3.8 to 4.3 s, and the longest from 7.0 to 8.7 s, in one run each. By inference, the lead releases more units, but the links still
carry the other viewers first. Sending 10 s sooner would take their margin, which the promise to admitted viewers forbids.

**Cost.** None.

**Tests.** `python3 -m tools.players --parts faults --players gstreamer-dash` prints the wait, and does not bound it.
