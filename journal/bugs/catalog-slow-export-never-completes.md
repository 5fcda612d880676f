# operations 17 and K13: `export` and `verify` make no progress over a slow or shared link

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The link stayed saturated while nothing was written, and `verify` failed an intact title.

**Cause.** 48 MiB were requested at once with a fixed timeout of 60 s. Each expired read was repeated while its first
response still arrived.

**Fix.** The bytes in flight start at 2 MiB, double while reads take under 4 s, and fall to what arrives in that time. A
read's timeout also grows with its length.

**Cost.** A few round trips of slow start for each rendition.

**Test.** `tests/reproductions/operations/slow/slow_downlink_export_never_completes.py`,
`tests/reproductions/known/concurrent_exports_block_verify.py` fail on 0.2.0 and passed with the fix. `SlowExportTest`
covers both on the simulated clock, and fails with the export code of 0.2.0.
