# operator-8: `export -o /dev/stdout >> FILE` destroys what FILE held

**Found by** an independent model-run test of this release's operator tools.

**Symptom.** Only the last export remained.

**Cause.** The path was resolved to the shell's file, which was then replaced.

**Fix.** `/dev/stdout`, `/dev/stderr`, `/dev/fd/N` and `/proc/self/fd/N` are written through the inherited descriptor,
also by `play`.

**Cost.** None.

**Test.** `export_to_dev_stdout_replaces_file.py` fails on 0.2.0 and passed with the fix.
