# Chromium cannot play AAC with a custom layout

**Found by.** An independent model-run test of the clients and connectors. 0.2.0 has it too, and the file fails from any server.

**How it shows.** FFmpeg describes 5.1(side) with a program configuration element (PCE). Chromium's MP4 parser rejects such a header.

**Attempts.** With FFmpeg's ADTS output of six different tones, remuxed to fragmented MP4 and appended to a `MediaSource`:

| Variant | Chromium | FFmpeg |
|---|---|---|
| The PCE in the header | Rejects the header | Decodes it |
| The header declares 5.1, and the frames are unchanged | Not reached | Cannot remux the stream |
| The header declares 5.1, and each frame starts with the PCE (13 bytes) | Plays | Decodes the same samples |

**Why it is still open.** The third variant is lossless, but its elements contradict the channel configuration that its header declares. A decoder that follows the
header may fail on a title that it plays today, and only decoders from libavcodec were available to test. Encoding the track again would cost every player a generation.
The remaining option is to apply the third variant only for the web page in Chromium.

**The warning.** Ingest names the layout and the remedy. Encoding such a track again at ingest was weighed once more. libavcodec decodes the channels of five of its
own custom layouts in their order, so it would work. But it would replace frames that FFmpeg, GStreamer and the viewer library play today, and the export would no longer
have the source's audio. A second, encoded track beside the original avoids that, and needs a title whose players and export get different tracks.

**Tests.** `test_what_browsers_cannot_play_is_named`. `known/chromium_cannot_play_custom_aac_layout.py` is expected to fail.
