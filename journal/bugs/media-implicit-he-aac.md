# M2: HE-AAC is taken for its AAC-LC core

**How it showed.** From ADTS, and from any file that FFmpeg had remuxed from ADTS, Chromium played nothing above 12 kHz, and version 2 in mono.
Version 2 beside stereo version 1 was completed to 5.1, where decoders ignore parametric stereo.

**Cause.** Only the frames state spectral band replication (SBR) and parametric stereo, and formats were compared and declared by their headers.

**Fix.** Formats are compared by their core. Each core gets the highest extension that its frames have, because a decoder for an extension also plays frames
without it, and the header declares that hierarchically. No frame needs a class of its own, so a sample suffices: every 8th frame of a core up to 24 kHz, and
every 512th of a higher one, until the extension is found. A core with parametric stereo is never upmixed. A title from 0.3.0 and a fragmented MP4 file that is stored
unchanged have the decoder's rate and channels in their description, from which `CompleteSampleEntries` restores the extension when it is read.

**Options.**

| Option | Result |
|---|---|
| libavformat's profile of the stream | Covers only the first frame, and says version 2 for any mono core with SBR. Used only where no frames are read |
| Decoding with the source's configuration | Rejected: libavcodec ignores SBR that starts after the first frame. With explicit SBR it reports each frame's profile |
| Backward compatible signalling | Rejected: a reader of only the object type would still see AAC-LC. It is read, and now gives `mp4a.40.5` or `.29` |
| Encoding the other parts like the core | Kept for up to 5% of a track. Such a part is limited to 12 kHz and may be mono, so a track with more becomes AAC-LC at the full rate |

**Cost.** CPU seconds of `ingest` for 30 minutes with small pictures, in three alternating runs on a busy host:

| Audio | 0.3.0 | Now |
|---|---|---|
| AAC-LC at 48 kHz in MP4 | 1.12, 1.16, 1.05 | 1.22, 1.19, 1.16 |
| AAC-LC at 22.05 kHz in MP4 | 0.98, 0.93, 0.93 | 1.19, 1.15, 1.18 |
| HE-AAC v2 in Matroska, which is now read twice | 0.33, 0.31, 0.35 | 0.39, 0.44, 0.44 |

**Still open.** In MPEG-TS of over 5 minutes the description cannot hold a whole track, so the other parts get the core's format, with a warning. HE-AAC with a program
configuration element keeps its implicit signalling; Chromium cannot play such a layout at all. Mono HE-AAC without parametric stereo is decoded in full at ingest.

**Tests.** `test_he_aac.py`, `test_implicit_he_aac_plays_its_upper_octave` and `AacExtensionTest`.
