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

**Still open.** MPEG-TS with over 8 MiB of new frames is not stored unchanged, as 0.2.0 stored it. Storing those frames outside the description is
untried. `test_transport_stream_with_much_other_audio_is_stored_unchanged` is expected to fail, with constant and with changing PIDs.

**Cost.** Those parts lose one generation of quality, and the channels that the main format lacks. A part's first frame
fades in, because the encoder's priming frame is dropped. A main format with a PCE is encoded again too, since libavcodec
cannot write arbitrary layouts. MPEG-TS that needs over 8 MiB of new frames is remuxed, so its export differs from the
source; with changing PIDs it is refused. A package with AAC in MPEG-TS or in several parts is read once more. The build needs
libswresample. An upmixed stereo frame grows by 17 bytes. A title that 0.2.0 saved needs `--replace`.

**Tests.** `test_aac_changes.py`, whose cases fail before the fix, except that for a PCE's comment; `test_aac_that_changes_its_channels_is_served_losslessly`;
`known/aac_format_change_plays_wrongly.py`.
