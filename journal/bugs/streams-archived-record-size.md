# A stored position takes 153 bytes on each node, against the soak's bound of 120

**Found by** the soak.

**Cause.** The fixes for accounts added `start_epoch`, `admission_id` and `issue_unix_ms` to each ticket, 28 bytes in all. In 170 s of the soak's load with 150 viewers, a record
took 128 bytes. The soak also counts the pointer that a keyed stream leaves when it plays outside its home group; those were 7% of the records in that short run.

**Fix.** All three fields are needed later. The archive instead stores a record's times relative to its resume epoch, and omits the replica of a pointer or an ended reservation.

**Cost.** Archive files have format version 4, which 0.2.0 refuses. Earlier files are converted when they next change.

**Test.** `position_frame_test.cc`.
