# Fuzzer: corrupt times overflow, and corrupt MP4 counts exhaust memory or time

**Found by.** The fuzzing step of CI found the first. Further runs of `media_fuzzer`, and a review of the arithmetic on values from files, found the rest.

**How it showed.** UBSan reported a signed overflow for MPEG-TS with two corrupt presentation times. An MP4 file of 3 kB took 2.5 GB, and another 22 s.

**Cause and fix.**

| Cause | Fix |
|---|---|
| Composition offsets of MPEG-TS had 32 bits, and were subtracted and shifted in that type | They have 64 bits until a sample is written |
| libavformat allocates the index for any count in a `trun` box, also where the project's own reader sees no fragment | One allocation of libav may have 128 MiB, plus an index entry for each byte of the largest input |
| If a track has no id, or one of 2^31 or more, libavformat 5.1 loops about a billion times in each `trun` box | Such a file is refused before libavformat gets it |
| The MP4 muxer leaks 1,344 bytes when it rejects the configuration of FLAC, Opus or AC-3. One changed byte of a seed reaches that | Those are checked before it is called |
| By review: a nominal frame duration, the joiner's elapsed time and the sums of a package's segment durations had no bound | Each is clamped |
| By review: each `moof` box of a unit could declare a million empty samples | The limit also applies to the unit |
| By review: two cut points at one offset gave an empty unit | The second starts no unit |

**Wrong guess.** The slow input also lacked its `mvex` box, but restoring single parts of it showed that the track without an id sufficed.

**Cost.** Ingest reads the box headers of an MP4 file once more.

**Tests.** `TsContainerTest`, `TsTimesTest.KeepsThePresentationTimeOfADelayedFrameWithTheLowestOffset`, `AllocationLimitTest`, `Mp4TrackIdCheckTest`,
`UnitDemuxerTest`, `HeaderMuxerTest` under LeakSanitizer, and `UnitPlannerTest.PlansNoEmptyUnitBetweenPointsAtOneOffset`. The three clamps have no test of their own. A mutator that
changes whole timestamps and box fields reproduced the overflow within 300 inputs.
