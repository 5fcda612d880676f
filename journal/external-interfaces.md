# Review of the etcd client and the Linux calls

The code was read against etcd's source (`etcdserver/v3_server.go`, `apply.go`, `rpctypes/error.go`) and probed with a
three-member etcd 3.4.23. The file calls were read against their documented semantics, without fault injection in the
kernel. An earlier reading ([independent-check.md](independent-check.md)) had found no mismatch in either.

## etcd

| Mismatch | Consequence | Fix |
|---|---|---|
| A transaction with conditions but no operations counts as serializable, so one member answers it from its own state. With two of three members stopped, it still succeeded | The catalog commits such a transaction to confirm an edit that changes nothing or fails. A lagging member could confirm a stale copy, such as "not found" for a title that was just saved | The store adds a range read, which makes it linearizable |
| The HTTP client resent any request whose reused connection failed before the response | A transaction that had been applied could be reported as a failed condition | A POST is never resent (RFC 9110, 9.2.2) |
| The quota alarm refuses every write, also after a compaction, until an operator disarms it | No remedy was stated | The error names the commands |
| Every error discarded the token | During an alarm or "too many requests", each attempt cost etcd a bcrypt hash | These errors keep the token and the member |

A wrong guess: that the JSON gateway limits a response to gRPC's default of 4 MiB. It returned 8 MB.

No mismatch: 128 operations and 1.5 MiB for a transaction (tested at the limits); paging at one revision; a compacted or
future revision; a value comparison on a missing key; omitted default values; a write that fails with the quota error or a
timeout, whose outcome counts as unknown. Leases, locks and watches are not used. A head-end first compacts 10 minutes
after its start, so head-ends that all restart more often than that never compact.

## Linux

| Mismatch | Consequence | Fix |
|---|---|---|
| Directories were synced with `fdatasync`; `fsync(2)` promises a durable entry only for `fsync` | A file system may skip the journal commit of a rename | `fsync` |
| Each write closed its descriptor, and the sync opened another. A writeback error is kept in the inode, which may be evicted in between | A sync could succeed for lost data. Bulk writes start writeback early, which widens that window | A written file stays open until its sync |
| The position log recovered a checkpoint from the page cache, and then overwrote the other file | A crash and then a power loss, each during a checkpoint, could tear both files | Recovery syncs each file that it has read |

No mismatch: short reads and writes and `EINTR` are continued; `RWF_NOWAIT` results that are short, 0 or unsupported fall
back to a blocking read; after a failed write or sync, the position log and the marker log are rewritten from memory and a
partial layer is removed, so no later sync is trusted; `ENOSPC` and `EDQUOT` from either call mean a full disk; after
`EMFILE`, `accept` waits 100 ms instead of spinning.

Left as it is: a read that fails with `EMFILE` or `ENOMEM` counts as damage. The unit is reconstructed, and an intact piece
is rewritten and its replica scrubbed needlessly.
