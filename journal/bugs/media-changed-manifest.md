# L19: A changed manifest is reported as "Already saved"

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** A corrected language and offset had no effect, with exit status 0.

**Cause.** The source hash covers only the segments.

**Fix.** The description stores a hash of the manifest's labels and times, and a second ingest that differs fails and
names `--replace`.

**Failed attempts and rejected options.** Adding the manifest to the source hash would make every saved package a
conflict.

**Cost.** A second ingest of a package reads its stored manifests. A title from 0.2.0 has no such hash, so a change of
its manifest is still not noticed.

**Tests.** `tests/reproductions/leads/changed_manifest_is_already_saved.py`, which fails on 0.2.0 and now passes with
its control.
