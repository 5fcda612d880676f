# A source that changed or failed was published as if it were whole

**Found by** an independent test of publishing, by a model, on the real programs.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| `cp` overwrites a local file during its upload | Exit 0 with a mixture of both files | Only masters and URLs were compared | `InputFile` compares the inode, size and modification time after each read. That covers segments, `tracks add` and every container |
| A URL without `ETag` and `Last-Modified` gets other content of the same size | The same | An empty validator equalled itself | Each block's checksum is kept, and all blocks are read once more before the publication |
| A subtitle URL fails after its first block | The title was published without subtitles | A failed read counted as unusable cues, and only videos were checked, after the publication | The same check fails for any source whose read has failed |

The check before the publication also covers what no single `InputFile` sees: a change between two passes, a master that FFmpeg reads by itself, and a manifest that a packager has rewritten.

**Rejected.**

- Refusing servers without a validator. Their files were ingested correctly whenever they did not change. They now cost one more download, and 8 bytes of checksum for each MiB; servers with a validator cost nothing more.
- A table of every path's first version for the whole process. A library of packages has millions of segments.
- Comparing `st_ctime`, which would also catch a writer that restores the modification time. A hard link or `chown` changes it too, as backup tools do to a library during its ingest, and so do this project's own tests.

**Tests.** `tests/integration/ingest/test_changing_sources.py`, in which a subtitle URL's request fixes the moment of the change, and `InputFileTest`.

**Cost.** Three ingests of a 30-minute film of 4 Mbit/s (MPEG-TS, MP4 and Matroska), from memory into a local 7+1 cluster on a quiet machine with 32 cores, took 5.35 s at the median of five alternating runs (4.75 to 5.48),
against 5.01 s with 0.4.0 (4.75 to 5.18). That is 6.7% more time and 3.3% more CPU time, for all changes since 0.4.0 together. MP4 and Matroska lose most. The `fstat` after each read is the likely cause, but I did not profile it.
One for each MiB would be enough, if the last read of each file had one too.
