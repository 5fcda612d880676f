# K41: Without a spare, a rebuild has no reservation (not a bug in any run)

**Found by.** A limit that the journal had recorded, from one rebuild that averaged 3% of the link with three
interruptions.

**Symptom.** Not reproduced. In a full group of eight without a spare (139 viewers, links of 30 Mbit/s), an emptied disk
was rebuilt at 3.7 Mbit/s, or 12% of the link; with a spare, at 3.2. A run with 123 viewers gave 3.6 to 3.9.

**Cause.** Admission sets the rebuild's 9% aside only while a spare exists or a rebuild runs, so viewers that were
admitted before a disk was replaced may hold that share.

**Fix.** None. Reserving it always would refuse about a tenth of the viewers in every group without a spare, for a
shortfall that these runs did not show.

**Cost.** None.

**Tests.** `scenarios/faults/empty_disk_without_spare.json` fills a group without a spare (457 of 800 viewers admitted, links of
100 Mbit/s), empties a disk, and bounds the rebuild's rate at 9% of the link's goodput. Its first run, without mirrors, rebuilt
at 22 Mbit/s with no stall. Admission covers the worst slot's loss and several deviations, which leaves that much on average.
