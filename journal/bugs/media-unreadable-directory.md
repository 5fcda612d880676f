# M9: One unreadable subdirectory makes a directory ingest save nothing

**Found by.** An independent model-run test of media.

**How it showed.** `lost+found` ended the command with an error that named no path.

**Cause.** The directory iterator threw.

**Fix.** Each directory is listed by itself. One that cannot be read counts as a failed title, since it may hold films;
`lost+found` is only named.

**Cost.** None.

**Tests.** `tests/reproductions/media/unreadable_directory_stops_ingest.py`, which fails on 0.2.0 and now passes with
its control.
