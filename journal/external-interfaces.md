# Review of etcd, Linux, HLS, DASH and libavformat

The code was read against etcd's source (`etcdserver/v3_server.go`, `apply.go`, `rpctypes/error.go`) and probed with a
three-member etcd 3.4.23. The file calls were read against their documented semantics. Errors were injected through a preloaded
library, not in the kernel. An earlier reading ([independent-check.md](independent-check.md)) had found no mismatch in either.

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

`test_file_errors.py` fails `fdatasync` on layers, manifests, the marker log and the position log, `fsync` on the replica
directory, and `open` with `EMFILE`. No failed sync was acknowledged. It does not drop the unsynced pages. It showed:

| Mismatch | Consequence | Fix |
|---|---|---|
| After a failed sync, a renamed layer or a temporary manifest was on disk but not in the index | The file stayed until a restart | It is removed |
| `EMFILE` and `ENOMEM` counted as damage | An intact piece was rewritten and its replica scrubbed | They start no repair, and `verify` reports the slot as unchecked |

## HLS

The source was the full text of RFC 8216, of which sections 3 to 6.2 were read, every MUST against the code. The earlier review in
[gateway.md](gateway.md) had only excerpts. `hls_conformance.py` checks attribute syntax, box order, key tags, target durations and
bitrates on every segment from a running gateway. It ran on 49 titles: the 45 samples, three encrypted ones and one without `ftyp`.
Five failed before the fixes and none after. No Apple player or validator was available, nor the ISO BMFF, CENC or WebVTT texts.

| Section | Mismatch | Fix |
|---|---|---|
| 4.3.4.2 | `BANDWIDTH` omitted encryption boxes (9% too low on a very small encode), the headers of all but a unit's first fragment (12% with a fragment for each frame), and subtitles | All are counted. The first two are recorded at ingest, so earlier titles keep their values |
| 6.2.3 | An encrypted title without a `pssh` box in its header had no `EXT-X-KEY`, which declares it clear | It gets the W3C common system's box. That equals Shaka Packager's byte for byte |
| 4.2 | `KEYID` had lowercase digits. The only test key was `0x11...` | Uppercase |
| 3.3 | A source without `ftyp` gave an init segment without one | It is always written |
| 6.2.4 | Renditions of different durations were accepted silently | A warning. The durations are known only after the upload |
| 4.3.4.1.1, 6.2.1 (SHOULD) | Every track was autoselected, a commentary too; the version was 7 | One track for each language; version 6 |

The deviations that remain are in [players](../docs/players.md#deviations-from-rfc-8216). Text is still not compressed, and WebVTT has
no `X-TIMESTAMP-MAP`, whose default is right here; both are recommendations.

## DASH

The source was one revision of `DASH-MPD.xsd` (MPEGGroup/DASHSchema, `01fc10d`), read in full. It could not be saved as a file,
so `xmllint` validated the same 49 manifests against a transcription of the types that they use. All were valid. Each had one video
rendition. The text of ISO/IEC 23009-1 was not available, so its rules beyond the schema remain checked only by dash.js and FFmpeg.

## libavformat

The source was the comments in the headers of FFmpeg 5.1, for muxing, dynamic buffers, custom I/O and subtitle decoding.

| Mismatch | Consequence | Fix |
|---|---|---|
| A cue's times were taken from its packet instead of the `AVSubtitle`, and decoders were not flushed | The CEA-608 decoder returns a caption when it ends, so QuickTime captions appeared late and the last was lost | Both follow the header |
| Muxer options were set on `priv_data`; the header requires the dictionary | None seen | The dictionary |

No mismatch: the order of the calls, a trailer only after a header, rescaling to the time base that the muxer chose, the ownership of
packets and buffers, and `AVERROR_EOF` instead of 0. The header advises against `avcodec_parameters_copy`; it stays, because the code
resets the codec tag and the samples cover each listed codec. Failed allocations of small objects are not checked.
