# storage 14: A retired node without its disk joined on the parent file system

**Found by.** An independent model-run test of storage.

**Symptom.** After the runbook's retirement, the node became a spare below its empty mount point, and a rebuild went
there.

**Cause.** The check of the mount point skipped retired records.

**Fix.** It uses them too.

**Cost.** A retired name that is reused on purpose without that mount needs a `data_directory` outside it, as the error
says.

**Tests.** `tests/reproductions/storage/retired_node_rebuilds_on_parent_file_system.py` fails on 0.2.0 and passed with
the fix.
