# K7: AAC that changes its format plays wrongly or is refused

**Found by.** The project's own sweeps of media files. An independent model-run test of the first fixes found the package
and the program configuration element (PCE).

**How it showed.** 0.2.0 saved a broadcast that goes from stereo to 5.1, and players decoded only the first format. The
first fixes refused a change of the sample rate or profile, 4.0, 7.1, and any change between the parts of a package. A
change by a PCE went unnoticed, so the header stated the wrong layout.

**Cause.** An MP4 track has one AAC configuration, and players read it once. Formats were compared by their ADTS fields,
which are equal for all layouts that a PCE defines.

**Fix.** Ingest measures how long a stream has each AudioSpecificConfig, PCE included, and the header declares the one that
lasts longest. Among mono, stereo, 3.0, 5.0 and 5.1, each frame gets silent channel elements, and decodes to the same
samples. Any other frame is decoded, resampled and encoded again by libavcodec, with a warning, and keeps its time. The remuxer
stores the result. MPEG-TS stays unchanged: its description lists the frames to remove and to insert in each unit.

**Failed attempts and rejected options.** Keeping the ADTS headers in the samples plays in FFmpeg and GStreamer, but
Chromium stops with a decoding error. FFmpeg 5.1 ignores a second sample description or init segment. One track for each
format would leave a viewer without sound in the other parts. Encoding in the gateway would take its CPU for each viewer.

**Regressions.** Another independent model-run test found that MP4 with two sample descriptions was not measured, so a whole film took its intro's
format, and that runs of up to eight frames passed as reception errors, which stopped Chromium. MP4 is now measured too, by one more read of its
audio, and only a single frame passes. `audio/mp4_film_takes_aac_format_of_intro.py` and `audio/short_first_aac_format_stops_browser.py` show those.

**A broken promise.** MPEG-TS with over 8 MiB of new frames was first remuxed, or refused if its PIDs changed too, although 0.2.0 stored it
unchanged (CAT-9). It is stored unchanged again: the bitrate falls until the frames fit, down to a third.

**Still open.** Past that, about 17 minutes of stereo, nothing is encoded. The header declares the longest format, and the other frames are served
as 0.2.0 served them, with a warning. `test_too_much_other_audio_is_served_in_one_format` is expected to fail. Rejected after reading the code: new frames inside the
units would change what `play` and the library deliver; encoding in the gateway would block its event loop for each viewer's unit; a larger description does not fit one
message beside 16 MiB of cues; and silent frames need a description that grows without a bound.

**Cost.** Those parts lose one generation of quality, and the channels that the main format lacks. A part's first frame
fades in, because the encoder's priming frame is dropped. A main format with a PCE is encoded again too, since libavcodec
cannot write arbitrary layouts. A package with AAC in MPEG-TS or in several parts is read once more. The build needs
libswresample. An upmixed stereo frame grows by 17 bytes. A title that 0.2.0 saved needs `--replace`.

**Tests.** `test_aac_changes.py`, whose cases fail before the fix, except that for a PCE's comment; `test_aac_that_changes_its_channels_is_served_losslessly`;
`known/aac_format_change_plays_wrongly.py`.
