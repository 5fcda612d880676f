# The encrypted data path

## Problem

With TLS, one thread for each node limited 0.1.0 to 0.43 of a 10 Gbit/s link. OpenSSL 3.0 encrypts at 4.4 GB/s, where the processor's VAES allows 19.

## Designs

A probe with Stripecast's traffic shape compared these, in Gbit for each CPU-second of the whole host. It ran on another machine than the figures below.

| Variant | Rate | Decision |
|---|---|---|
| OpenSSL 3.0 | 4.2 | 0.1.0 |
| OpenSSL's records with a VAES cipher | 5.6 | Rejected: it keeps two copies of each byte |
| The same from a mapping, without a checksum | 1.5 times the first | Rejected: nodes must verify what they send, and a disk error would be a SIGBUS |
| **`libipsec-mb` straight into the send buffer** | 7.0 | Built, as TLS 1.3 records after OpenSSL's handshake |
| No encryption | 8.2 | |
| Payload encrypted at ingest, with `sendfile` | 9.0 | Rejected: an observer can identify the title, and any viewer can forge units |
| UDP, shared connections or a sealed cache on top of that | 1.0 to 1.1 times | Rejected |

## Passes

The separate timings of most changes were not kept, so this table has only what is known of each.

| Pass | Change | Effect |
|---|---|---|
| 1 | The record layer, session resumption and I/O threads | 1.1 to 1.2 times 0.1.0 on a processor *without* VAES |
| 2 | Work leaves the loop by its idle time, not by a fixed share | The fixed share saturated a loop whose other work took two thirds of a core |
| 2 | Four jobs share a wakeup; longer chain slices on fast links | Slices of 63 KiB were too short to leave the loop. After this pass, a shortened `one_group_peak.json` reached 0.65 on another host |
| 2 | Prefetching in the cipher | It helped a benchmark of cold buffers, but made the cipher 12 to 19% slower in the product. Removed (`771b874`) |
| 3 | Retransmissions of reordered packets are no loss | They had cut the estimate of a 25 Gbit/s link to a third |
| 3 | Fewer lookups and shorter log records for a position report | Not timed by itself |
| 4 | Several connections to each peer | See below |

## What the rest pays for

With TLS, `capacity.json` gave 2.54 Gbit for each host CPU-second on `b16da65`, and 3.67 on `f0176e3` straight afterwards: 1.44 times, against a goal of 2. The servers alone
went from 4.31 to 6.48, or 1.50 times. That is one pair of runs, not the three that a comparison should have.

| Share of the nodes' samples in `cpu_benchmark.json`, with a node dead | |
|---|---|
| `sendmsg`; nearly half of it is the test's router and the viewer's TCP input | 31% |
| Stripecast's own code; no function exceeds 0.6% | 14% |
| AES-GCM | 14% |
| Other kernel work: receives, wakeups and syncs | 13% |
| Reads from the page cache | 9% |
| Handshakes | 7% |
| The C library, mostly `malloc` | 6% |
| Checksums and XOR | 3% |

The first, third, fifth and last rows are the probe's work too. The others pay for schedules, positions, chains and eight connections for each start, and no single cost
is left whose removal would give a tenth. In `one_group_peak.json`, the nodes took 54% of the host's busy time and the load generator 40%.

The cost that does not depend on bytes was not halved. With TLS, the 12,000 nearly idle viewers of `full_catalog.json` take 4.5 cores: 2.6 in the nodes, 0.4 in head-ends and etcd,
and 1.5 in the load generator and the runner. The 3.5 cores of 0.1.0 are from another host, so the change is unknown.

## Links of 25 Gbit/s

`links_25_gbit.json` reached its efficiency at once, but seeks waited for seconds. The first guess was the bytes that one connection may have in the shaper's queue, which gives
0.5 Gbit/s. With eight connections to each peer, viewers still stalled. The sockets then showed the cause: the shaper dropped nothing, yet 3.6% of all segments were retransmitted, nearly all
needlessly. Packets are reordered, probably because several cores deliver those of one virtual link. Cubic's window stayed at 30 to 60 packets, or 0.12 Gbit/s, and the viewers' many connections took the rest.

| Connections to a peer | Run | Stalled viewers | Seek wait at p99, s |
|---|---|---|---|
| 1, on another host | Shortened | 0 | 7.7 |
| 8 | Full; shortened | 2; 44 | 2.1; 7.0 |
| **31** | Full; shortened | 0; 0 | 1.4; 1.5 |
| 31, and batches of 0.7 ms instead of 4 ms, for a shorter round trip | Shortened, beside other work | 0 | 1.6 |

The shorter batches were not kept. In another run with them, beside compilers, the links carried only about 19 Gbit/s and one viewer stalled. The bound of 0.5 s on waits is still missed:
a viewer's connection has the same small window, so a unit of 4 MB needs about 0.27 s.

## The rules as built in 0.4

### Threads and encryption

The loop makes every decision. The work for each byte is behind `Transport` and `Disk`, and moves to other threads without a setting:

| Work | Runs on |
|---|---|
| Reading a cached piece and its checksum; encrypting and sending 96 KiB or more | The loop while it is idle for half of its time, otherwise up to six I/O threads |
| TLS handshakes | The loop under the same condition, otherwise up to two threads of their own |
| Reads from the device, writes, syncs and hashing | Worker threads |
| Receiving, decrypting, XOR and short messages | The loop |

OpenSSL runs each handshake. With TLS 1.3 and AES-128-GCM, which Stripecast prefers, `TlsRecordConnection` then takes over the
records, as kernel TLS would. It encrypts from the verified buffer into one that stays in the cache, and decrypts into the
receiver's own buffer. Its cipher, from `libipsec-mb`, uses VAES where the processor has it, at four times the rate of
OpenSSL 3.0. OpenSSL keeps the records of other cipher suites, of TLS 1.2, with `max_fragment_length`, and on processors without AES instructions.

A loop with 128 or more sockets polls those whose messages are at least 0.7 s apart, such as a viewer's, only every 19 ms. That adds up to 19 ms
to a seek, and up to three times that to a request at a gateway. Connections that are new or busy are not delayed.
