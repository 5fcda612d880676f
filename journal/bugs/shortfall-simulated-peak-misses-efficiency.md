# The simulated one_group_peak.json misses its efficiency

**Found by** a simulated run, which had a `link_efficiency` of 0.47 against 0.7.

**No bug of the product.** 0.2.0 gives 0.468 with 9,284 viewers, and c150540 0.467 with 9,258. In the latter, every refusal that was counted names `cpu`. A simulated node has one thread, which takes 0.13 s for each Gbit,
so it cannot fill a link of 10 Gbit/s. A real node uses further threads for that.

The first 130 s of `evening_peak.json`, which end before its restart of a head-end, refused nobody in the simulator, with 11,998 and 11,997 viewers.

**Cost.** None; nothing was changed.
