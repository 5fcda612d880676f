# operations 4: `ingest` without `--replace` erases a title's subtitles

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With two nodes briefly down, ingesting the video again published a version without the subtitles, and the
intact one was erased.

**Cause.** `PublishIngest` let other content replace a damaged version if the source hashes matched, but those cover
only video and audio.

**Fix.** A repair whose units equal the saved ones takes the saved manifest from any node, so it restores the same
version with its subtitles. If the units differ, the client compares the subtitle tracks and names the version that it
may supersede; the head-end refuses other content without that. Every publish that changes the version now checks that
the withdrawal is possible.

**Rejected.** Refusing every different manifest would have ended the repair of titles that an earlier release cut
differently.

**Cost.** One optional request field. If no node has the old manifest and the new one differs, the repair needs
`--replace`.

**Test.** `tests/reproductions/operations/repair_erases_subtitles.py` fails on 0.2.0 and passed with the fix.
`TitleEditsTest.RepairWithOtherContentMustNameTheVersionThatItSupersedes` covers the head-end's rule.
