# core-9: A minority of viewers that keep seeking all but stops a rebuild

**Found by** an independent model-run test of the core: 36 seeking viewers left a rebuild 0.4% of the link.

**Cause.** The rebuild got its reserved share only while no start or seek was queued.

**Fix.** That share now precedes starts and seeks. Both still yield to the slack of playing streams.

**Cost.** During a rebuild, a burst of seeks takes up to a tenth longer.

**Tests.** `WorkQueueTest.SeeksDoNotTakeTheRebuildsShare`, and `seek_loops_starve_rebuild.py` (2.3 Mbit/s, against 0.13).
