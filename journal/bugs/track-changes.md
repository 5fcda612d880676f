# Code that assumed a title's tracks come from one ingest

These were found by using `tracks add` and `tracks remove` on titles that differ from the first tests' single MP4 file.

| Symptom | Cause | Fix |
|---|---|---|
| `--default` did nothing beside MP4 audio. Without it, an added M4A file became the default of an MPEG-TS title | The first flagged track won, and muxers flag a file's only audio | An added file's own flag is dropped. The latest flagged track that is in no export wins |
| `--language` and `--name` labelled only a file's first audio stream | They took the path of a manifest's label, which describes one track | `TakeAudioLabel` |
| After a rendition was added, `ingest` of the original source said that the title exists, and could not repair it | The catalog compared the sources with all renditions | It also accepts those of the first revision |
| After a rendition was removed, a resumed library viewer got another one | A ticket keeps a rendition's index, and the later ones shift | `UpdateRenditionIndex` |

| Option for the default | Result |
|---|---|
| A priority in `TrackLabel` | Exact, also for subtitles, but a change of the stored format. It remains the way to lift the limit below |
| Tracks that the first revision lacks | A restored backup has one revision |
| Tracks that are in no export (chosen) | Survives a restore. A removed rendition's audio is in no export either, so a track with an exported track's label does not count |

Subtitles are in no export, so two flagged ones cannot be told from Matroska's habit of flagging all. `tracks add` warns.
