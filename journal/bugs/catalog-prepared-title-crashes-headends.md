# catalog 1: Abandoning the group of a prepared title crashes every head-end

**Found by** an independent model-run test of the catalog.

**Symptom.** SIGSEGV in each planning head-end, again after each restart.

**Cause.** A title without replicas kept `current_version` but lost that version's entry, and seven places took a
nonzero number to mean that it exists.

**Fix.** `NormalizeCurrentVersion` moves such a number to `lost_version`, after every edit and on every record that is
read. So `current_version` is nonzero only for a version with a published replica, also in records that 0.2.0 stored.

**Cost.** One additive record field.

**Test.** `tests/reproductions/catalog/abandon_of_prepared_title_crashes_headends.py` fails on 0.2.0 and passed with the
fix. `StoredRecordTest` starts from the record that 0.2.0 leaves. Once, a real cluster in which both head-ends of 0.2.0
had crashed was given the fixed head-ends: they kept running, listed and exported the other title, and saved the lost
one again as version 2.
