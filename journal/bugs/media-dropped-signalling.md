# M3: Remuxing drops a source's signalling

**How it showed.** Atmos was served as 5.1, Dolby Vision profile 5 as `hvc1`, and MP4 tracks as "eng" and "eng 2".

**Cause.** Everything passed through libavformat 5.1, which does not read or does not write these fields.

| Lost in | What | Fix |
|---|---|---|
| Reading MP4 | Name boxes, `elng`, `tagc`, most `kind` roles | `container_metadata.cc` sets them on the stream, so subtitles and the matching of parts get them too |
| Reading Matroska | `LanguageBCP47`; rotation, as FFmpeg 9 writes it | The same |
| Reading MPEG-TS | Two languages became "deufra" | The first is taken |
| Reading manifests | The names and languages of embedded captions | The description has `caption_labels` |
| Writing | Names, language tags, a manifest's labels, partly specified color, `clap`, `amve` and other boxes of the source's sample entry | `MuxMovieHeader` adds them |
| Both | Atmos | Read from `addbsi`. The description has the highest count of any unit, because a broadcast can start without it |
| Writing | The Dolby Vision entry type | `GetPreferredEntryType` derives it from the configuration record, so Matroska and stored titles get it too |

Rotation in MP4, pixel aspect ratio, `mdcv` and `clli` already survived.

**Options.** Copying the source's whole sample entry would lose what libavformat adds from the frames, such as `pasp`, and QuickTime's audio entries are not valid
in MP4; it is done only for DTS. Taking every handler name would list tracks as "SoundHandler" and duplicate the audio of renditions from different muxers, so known
defaults are ignored. An unknown muxer's default becomes a name.

**Still open.** Matroska's `PixelCrop`. The labels of captions are not in `manifest_sha256`, so that 0.3.0's packages still count as saved; changing only them needs `--replace`.

**Tests.** `test_source_signalling.py` and `Eac3ExtensionTest`. The Atmos frames and Dolby Vision records are synthetic; no decoder for either was available.
