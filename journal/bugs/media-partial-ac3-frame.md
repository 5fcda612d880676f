# A film whose AC-3 starts inside a frame is saved with a corrupt header

**Found by.** An independent model-run test of the clients and connectors.

**How it showed.** A DVD's VOB from any chapter, or its audio in Matroska or MPEG-TS, was saved without a warning. FFmpeg decoded no
frame of the export or of HLS. 0.2.0 has it too.

**Cause.** libavformat derives the sample entry from the first packet. If that fails, it leaves `moov` unfinished and still
reports success.

**Fix.** An AC-3, E-AC-3 or TrueHD track starts at its first packet with a complete header, and a movie header without `mvex`
counts as a failure for any codec.

**Cost.** The remuxer drops the undecodable packets before that. Such a title needs `--replace`.

**Tests.** `connectors/partial_ac3_frame_corrupts_header.py` fails before the fix.
