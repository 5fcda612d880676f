# L11: A node with empty layer files was `active`

**Found by.** An independent model-run test that followed up the other tests' leads.

**Symptom.** A node that started with truncated files rebuilt nothing, and the next failure lost the title.

**Cause.** The index knew each file's size, but nothing compared it with the manifest.

**Fix.** `FileChecker` reads each manifest in the background after a start, and reports a replica whose files are too
short or whose manifest is damaged. It then compares a listing of the directory with the index periodically, which finds
the same damage on a running node.

**Cost.** After a start, a node is `rebuilding` until it has read its manifests; it serves and admits meanwhile. One
listing every 5 s, plus 1 s for each 1,000 files.

**Tests.** `tests/reproductions/leads/truncated_files_count_as_complete.py` fails on 0.2.0 and passed with the fix.
`stripecast-simulate --disks` truncates and removes files of stopped and running nodes.
