# A second ingest fails for DASH titles that 0.2.0 saved from other segments

**Found by.** A run of the media scripts over titles of 0.2.0.

**How it showed.** An unchanged library gave "already exists" for a package with an alternate video or swapped tracks. One with
`endNumber` or an empty period did too. A damaged or encrypted source that 0.2.0 had saved failed with the cause of its refusal.

**Cause.** The source hash covers the segments that the MPD reader selects, in their order, and the fixes of M15, M24 and
L30 changed that selection.

**Fix.** After such a conflict or refusal, ingest hashes the segments that 0.2.0 selects, and asks the catalog again. If the title has
those hashes, is intact and has no hash of its manifest, it is "Already saved", with a warning that names `--replace`.
The test also showed that the files of an empty period became titles of their own; they belong to the package again.

**Cost.** Such a package is read twice by each ingest until it is replaced. A refusal takes one more request to the catalog.

**Tests.** `test_packages_from_which_version_0_2_took_other_segments_are_skipped`, with backups that 0.2.0 wrote, fails before
the fix.
