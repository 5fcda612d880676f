# operator-7: With closed standard descriptors, `export` writes a warning into the exported file

**Found by** an independent model-run test of this release's operator tools.

**Symptom.** Extra bytes and exit status 0.

**Cause.** The output file got descriptor 2.

**Fix.** The CLI and the daemons first open /dev/null on each closed standard descriptor.

**Cost.** None.

**Test.** `closed_stderr_corrupts_export.py` fails on 0.2.0 and passed with the fix.
