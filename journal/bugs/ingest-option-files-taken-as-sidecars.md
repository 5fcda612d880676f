# A chapter file was also saved as subtitles

**Found by** an independent test of the guide's commands.

**Symptom.** `ingest film.mp4 --chapters film.chapters.vtt` also added a subtitle track called "chapters". The guide's own first command
said that it skipped `dune.json` and left out the chapter list, although it saved both.

**Cause.** The search for sidecars and the demuxer did not know the files of `--chapters`, `--poster` and `--metadata`.

**Fix.** The plan excludes those files, and a title with chapters gets no warning about a chapter list. Invalid metadata now also names its line and column.

**Remains.** A WebVTT cue without text gives no chapter, because the subtitle reader drops it.

**Tests.** `test_the_files_of_options_are_no_sidecars` and `test_chapters_come_from_a_video_and_bad_files_change_nothing`.
