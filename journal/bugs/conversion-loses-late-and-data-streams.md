# `titles convert` erased streams without `--allow-loss`

**Found by** an independent test of publishing, by a model.

**Symptom.** A PCM stream that began after 16 MiB of an MPEG-TS file, a private data stream and a timecode track were each lost with exit status 0 and no warning. Ingest had reported all three as stored.

**Cause.** The check probed the first 8 MiB with libavformat, and considered only video, audio and subtitles.

**Fix.** MPEG-TS is scanned to its end, with the program scanner of ingest, for any stream whose packets no track has. For MP4, streams of every type count, as do chapters, and text streams beyond the title's subtitles.

**Cost.** A conversion reads an MPEG-TS title twice. Scanning during the upload would avoid that, but a refusal could then come after all of it.

**Tests.** `test_conversion_losses.py`.
