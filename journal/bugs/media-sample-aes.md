# players-4: MPEG-TS with SAMPLE-AES is saved as if it were clear

**Found by.** An independent model-run test of players.

**How it showed.** Ingest exited 0, and the title did not decode.

**Cause.** Only the scrambling flags were checked. SAMPLE-AES has none, and libavformat maps its stream types to the
clear codecs.

**Fix.** A file or a package segment is refused if video or audio PES packets have its stream type for H.264 or AAC, or
a stream has its descriptor for AC-3 or E-AC-3.

**Failed attempts and rejected options.** The four stream types alone also refused a clear file with a data stream of
ATSC.

**Cost.** None.

**Tests.** `players/sample_aes_transport_stream_is_saved.py` and `segments/data_stream_is_taken_for_encryption.py`. No
sample with AC-3 was tried.
