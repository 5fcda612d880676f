# M4: A manifest that shares its segment files with another is dropped silently

**Found by.** An independent model-run test of media.

**How it showed.** `ingest theatrical.m3u8 extended.m3u8` exited 0 and saved only the longer cut.

**Cause.** `PackageSet` dropped a manifest that had no file of its own. It compared neither the order of the segments
nor their byte ranges or periods. A video file of which a manifest listed a part was dropped in the same way.

**Fix.** A manifest is a duplicate only if each of its video tracks has the same ranges and times as one of the other
manifest; between HLS and DASH, the same files and duration. Ingest names each duplicate. A file that is listed only in
part is saved if it is an argument, and named otherwise.

**Failed attempts and rejected options.** The first version also saved the manifests of the clips that a manifest in
their parent directory joins, which three existing tests refused. Those are now named as duplicates.

**Cost.** Each manifest is read once more.

**Tests.** `tests/reproductions/media/manifest_with_shared_segments_is_dropped.py`, which fails on 0.2.0 and now passes
with its control; `test_only_a_manifest_for_the_same_video_is_skipped`.
