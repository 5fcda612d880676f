# ingest-8: HLS and DASH manifests for the same segments fail a directory ingest

**Found by.** An independent model-run test of the first media fixes.

**How it showed.** With audio that outlasts the video, both manifests became titles of one name. The fix of M4 caused
this.

**Cause.** The period's duration was compared with that of the video playlist.

**Fix.** A longer period is the same video if the playlist lists all of its files' bytes.

**Cost.** None.

**Tests.** `second_manifest_fails_directory_ingest.py`, which failed before this fix and passes with it.
