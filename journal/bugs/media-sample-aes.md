# players-4: MPEG-TS with SAMPLE-AES is saved as if it were clear

**Found by.** An independent model-run test of players.

**How it showed.** Ingest exited 0, and the title did not decode.

**Cause.** Only the scrambling flags were checked. SAMPLE-AES has none, and libavformat maps its stream types to the
clear codecs.

**Fix.** A file or a package segment is refused if a stream with PES packets has one of those four types.

**Cost.** None.

**Tests.** `players/sample_aes_transport_stream_is_saved.py`.
