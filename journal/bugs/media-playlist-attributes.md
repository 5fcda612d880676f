# K8: Playlists are wrong or nonconforming

**Found by.** The project's review of its playlists against RFC 8216.

**How it showed.** `BANDWIDTH` of early titles was up to 12% too low, `CODECS` named only the first configuration of
HEVC, and audio groups can have unequal members.

**Cause.** Early descriptions did not count the headers of further track fragments. Only H.264 parameter sets were
inspected.

**Fix.** For format version 1, the gateway adds the unit's own header bytes as a bound. `CODECS` has the highest HEVC
profile, tier and level. Still open: the second audio group with only the AAC tracks. RFC 8216 wants equal members, but
without that group a browser that lacks AC-3 plays nothing, and the gateway does not transcode.

**Cost.** `BANDWIDTH` of version 1 titles is slightly higher than needed.

**Tests.** `test_codec_string_covers_every_configuration`; `src/gateway/playlists/rendition_test.cc`.
