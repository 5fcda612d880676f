# L19: A changed manifest is reported as "Already saved"

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** A corrected language and offset had no effect, with exit status 0.

**Cause.** The source hash covers only the segments.

**Fix.** The description stores a hash of the manifest's labels and times, and a second ingest that differs fails and
names `--replace`.

**Failed attempts and rejected options.** Adding the manifest to the source hash would make every saved package a
conflict.

**Titles from 0.2.0** have no such hash. A second ingest reads their package through the remuxer, and warns if the labels,
the bounds of a track or the start of a cue differ. It does not fail, because an unchanged package that 0.2.0 saved
wrongly differs too.

**Cost.** A second ingest of a package reads its stored manifests, and the segments twice if 0.2.0 saved it.

**Tests.** `tests/reproductions/leads/changed_manifest_is_already_saved.py`, which fails on 0.2.0 and now passes with
its control.
`test_changed_manifest_is_noticed_for_a_title_of_version_0_2` fails without the comparison.
