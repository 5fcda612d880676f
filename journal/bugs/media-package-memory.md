# M17: The memory of a directory ingest grows with the number of packages

**Found by.** An independent model-run test of media.

**How it showed.** 20 packages took 570 MiB.

**Cause.** The plan kept several copies of every segment list, with a `std::filesystem::path` for each segment.

**Fix.** Directories are scanned one at a time, with hashes of their packages' files. A title reads its manifests when
its ingest starts, and frees them when it ends. Renditions share their lists.

**Cost.** Each manifest is read three times. The scan keeps the names of one directory's files, so thousands of packages
in a single directory still cost about 150 bytes for each segment.

**Tests.** `tests/reproductions/media/package_directory_exceeds_memory_limit.py`, which fails on 0.2.0 and now passes
with its control, at a peak of 66 MiB.
