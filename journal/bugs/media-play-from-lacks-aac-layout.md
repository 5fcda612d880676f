# `play --from` has undecodable audio if AAC states its layout only once

**Found by.** An independent model-run test of the clients and connectors.

**How it showed.** For MPEG-TS with AAC in 5.1(side) from FFmpeg, the output had no decodable audio frame. 0.2.0 has it too.

**Cause.** Only the first frame has the program configuration element, and the init segment covered only the video.

**Fix.** The init segment also has that frame, without a timestamp, if a later one does not repeat the element.

**Cost.** That output starts with the film's first audio frame, which is normally the encoder's silent priming. It states only the first such
layout of a track. A stored title needs `--replace`.

**Tests.** `connectors/play_from_lacks_aac_channel_layout.py` fails before the fix.
