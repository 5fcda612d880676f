# K7 (partly open): MPEG-TS whose AAC changes its format is refused

**Found by.** The project's own sweeps of media files. The first fix refused such files.

**How it showed.** A broadcast recording that goes from stereo to 5.1 could not be saved. 0.2.0 saved it, and players
decoded only the first format.

**Cause.** An MP4 track has one AAC configuration, and players read it once.

**Fix.** An AAC frame is a list of independently coded channel elements. If a track changes among mono, stereo, 3.0, 5.0
and 5.1, its header declares 5.1, and each frame gets silent elements for the missing channels. The stored file is
unchanged, and the decoded samples are equal to the source's.

**Failed attempts and rejected options.** Keeping the ADTS headers in the samples plays in FFmpeg and GStreamer, but
Chromium stops with a decoding error. FFmpeg 5.1 ignores a second sample description or init segment. Still open: a
change of the sample rate or profile, or with 4.0, 7.1 or dual mono, has no such lossless form. It needs an encoder, and
is still refused.

**Cost.** A stereo frame grows by 17 bytes, and the track is listed as 5.1 throughout. Such a title has description
version 3. One that 0.2.0 saved needs `--replace`. Packages that are remuxed still refuse the change.

**Tests.** `test_aac_that_changes_its_channels_is_served_losslessly` fails before the fix.
`test_aac_that_changes_its_sample_rate_is_saved` is expected to fail.
