# K8: Playlists are wrong or nonconforming

**Found by.** The project's review of its playlists against RFC 8216.

**How it showed.** `BANDWIDTH` of early titles was up to 12% too low, `CODECS` named only the first configuration of
HEVC, and audio groups can have unequal members.

**Cause.** Early descriptions did not count the headers of further track fragments. Only H.264 parameter sets were
inspected.

**Fix.** For format version 1, the gateway adds the unit's own header bytes as a bound. `CODECS` has the highest HEVC
profile, tier and level. An AAC track stands in for a member that another codec's group lacks, which makes the groups
equal whenever each track has an AAC counterpart. Still open: a track without one, such as French only in AC-3. Equal
groups would then have to omit that track, label another language as it, or leave a browser without AC-3 no variant to
play, and the gateway does not transcode. The last was tried: with one group for English in AAC and French in AC-3, hls.js in
Chromium played nothing (`manifestIncompatibleCodecsError`), while it plays the two unequal groups. Encoding an AAC counterpart at ingest is untried.

**Cost.** `BANDWIDTH` of version 1 titles is slightly higher than needed.

**Tests.** `test_codec_string_covers_every_configuration`; `src/packaging/segmenter/rendition_test.cc`.
`test_audio_groups_have_the_same_members` fails before the fix, and its second case is expected to fail.
