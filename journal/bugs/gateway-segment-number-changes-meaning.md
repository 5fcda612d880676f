# A segment's number named other media after an upgrade

A segment's name is its index in a list that the gateway computes. 0.3.0 changed that list for titles with still pictures, so a player that
kept its playlist got other media under the same name. For the same reason, `HEAD` on a closed playback answered 200 for any name: without
a reservation, the gateway cannot load the list.

| Option | Result |
|---|---|
| Name each segment by its unit range | Right for HLS, but a DASH template has only `$Number$` and `$Time$`, and `NUMBER.m4s` is documented. Stored tracks will get such names |
| Keep each release's algorithm, and put a version in the token | Old playbacks continue, but the gateway keeps code and caches for each release, and a forgotten increment brings the bug back |
| A checksum of the list in each name | Does not help `HEAD`, or documented names |
| A checksum and the segment counts in the token (chosen) | 11 to 15 bytes for each rendition with one audio track. No name changes, nothing needs incrementing, and `HEAD` is exact |

A mismatch gets 404, on which the web page resumes the stream by itself. A token of 0.2.0 or 0.3.0 has no checksum, and does not tell which of
the two issued it. They agree with each other and with 0.4 unless the title has still pictures, so only those playbacks are refused.

Tests: `test_segment_names.py`, `test_head_requests_reserve_nothing`.
