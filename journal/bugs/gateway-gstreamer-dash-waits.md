# K37 (open): GStreamer waits after a seek in DASH on a full, degraded group

**Found by.** The project's own test of standard players.

**How it showed.** It waited 10 to 17 s with 0.2.0, and now up to 8.4 s in two runs. From an idle file server it waits
1.8 s.

**Cause.** GStreamer 1.22 fills a long buffer before it plays. Only its HLS demuxer derives that threshold from the
manifest, and beyond the guarantee a full group has little capacity.

**Failed attempts and rejected options.** None was tried. A larger guarantee after each seek would be taken from the
other viewers' margin.

**Cost.** None.

**Tests.** `python3 -m tools.players --parts faults` prints the wait, and does not bound it.
