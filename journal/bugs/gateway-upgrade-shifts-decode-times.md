# A playback of 0.3.0 got shifted segments after the upgrade

Since 0.4, a segment's first decode time is the presentation time of its first frame, and the edit list takes that offset back. A player that continued through the upgrade had the
old edit list, so its video moved by the offset: 21 ms in an MPEG-TS file whose audio begins one AAC frame earlier.

| Option | Result |
|---|---|
| Refuse such a playback, as those with still pictures are | It would end most playbacks of MPEG-TS titles |
| Package the old times for a token without segment indexes (chosen) | One more `PackagingVersion`, which no URL names |

**Test.** `test_playback_of_an_earlier_release_keeps_its_decode_times`. Its expected times come from reading the packaging of 0.3.0, not from running that release.
