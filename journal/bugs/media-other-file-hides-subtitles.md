# M6: Any file with a subtitle file's stem hides that subtitle file

**Found by.** An independent model-run test of media.

**How it showed.** `dune.de.zip` made ingest omit `dune.de.srt`.

**Cause.** `SidecarFinder` counted nearly every directory entry as a video.

**Fix.** Only sources, and files with a video or manifest extension that belong to no package, own subtitle files.

**Cost.** None.

**Tests.** `tests/reproductions/media/other_file_hides_subtitle_file.py`, which fails on 0.2.0 and now passes with its
control; `test_subtitle_file_belongs_to_a_video`.
