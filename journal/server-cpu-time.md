# Where the servers' CPU time goes

Status: **all three targets are missed.** Direct delivery gives 0.95 times nginx, and library viewers at full size 0.94 times 0.3.0; see [the last runs](#the-last-runs).

## Problem

`direct_cpu_benchmark.json --tls` should give 1.3 times nginx's Gbit for each server CPU-second, and `one_group_peak.json --tls` 1.4 times that of 0.3.0.

## Method

The host is a shared virtual machine with 32 cores, VAES and no kernel TLS or hardware counters, and 16 to 26 of its cores were busy throughout. Profiles are
from `perf record -e cpu-clock -g` over 12 s, after the kill.

Runs in sequence differ by more than most changes gain, and four clusters side by side were overloaded by their ramps. What worked is **a different build on each node of one
group**, through a wrapper in `--programs`. Striping gives all nodes the same load at the same time, and two nodes with one build differed by 0.4 to 3%. Each such
comparison ran once. It cannot show what a change does to the whole group, and it misled me about full size ([below](#full-size)).

## The roofline

Microseconds for one unit of 1 MB on one core, from a file larger than the processor's caches:

| Step | In a loop | In a node, before |
|---|---|---|
| `pread` and CRC | 72 to 90; 98 to 127 into a cold buffer | 165 to 225 |
| AES-GCM | 49 to 63; 97 to 134 from memory | 145 to 200 |
| `sendmsg` with the receiver's TCP, on loopback (an earlier probe) | 195 | 460 to 620, on the emulated links |
| Sum | 330 to 350, or 23 Gbit for each CPU-second | 830 to 990, or 8 to 10 |

The kernel has no separate account for software interrupts, so a process pays for the router, the shapers and its receiver's TCP. **nginx is charged alike, and more:** it writes
each record by itself, and spends 760 µs there against our 460.

## Direct delivery

Thousandths of a core for 2,000 players, or 8 Gbit/s. "After" has every change below, including the two that were removed again.

| Cause | Before | After | nginx with VAES |
|---|---|---|---|
| Reads and checksums | 225 | 210 | 210 |
| AES-GCM; for nginx, all of OpenSSL and its copies | 165 | 170 | 360 |
| Sends, receives and software interrupts | 575 | 520 | 820 |
| The nodes' wakeups and other system calls | 195 | 145 | 30 |
| The nodes' handshakes and signatures | 80 | 90 | |
| The nodes' other code, with allocation | 625 | 610 | 90 |
| Gateways: 1,000 reports and 10 starts a second | 435 | 340 | |
| Head-end and etcd | 110 | 125 | |
| Sum | 2,410 | 2,210 | 1,510 |

The columns are from three runs, and the host was busier in the second. Our bytes cost less than nginx's. **The gap is the work for each request, report and start,** half of the total, which nginx
does not have or does in a fifth of the time. No function of it has more than 1.5%. A node handles 250 requests a second, and each unit evicts the whole L2 cache, so nearly all of that code runs from memory.

Side by side on one host, once: Stripecast 4.15, nginx 4.61, and nginx with OpenSSL 3.5 5.54 Gbit for each CPU-second. That is 0.90 and 0.75 times; earlier alternating runs gave 0.86 of the first.

## Changes

Thousandths of a core for one node. *Direct* has 285 players for each node, on tmpfs. *Library* is a group of six with 7,000 viewers and a dead node, 5.6 Gbit/s each, and 9 GB of titles on ext4.

| Change | Direct | Library | Kept |
|---|---|---|---|
| None | 265, 257 | 1,129 | |
| tmpfs rejects `RWF_NOWAIT`, so every read from it went to a worker. Now it is read inline | 254 | No effect | Yes |
| jemalloc, with one arena that keeps the reserved memory | 255; allocation 15 to 8 | 1,090; allocation 54 to 26 | Yes |
| The last worker to sleep wakes first, and the loop offloads all jobs or none; a second thread only beyond 24 jobs | | 1,044 | Without the 24, and not measured so |
| Viewers' sockets are polled every 19 ms, and what they post wakes no other loop | 243; **a gateway 223 to 142** | | Yes |
| Reads follow a batch of messages, and each unit is sent before the next is read | 240 | 1,035, with the previous row | Yes |
| Slices and `TCP_NOTSENT_LOWAT` of 2 MiB | 236 | 1,018 | No: within the noise, and a seek would wait for more stale bytes |
| *A second pair of runs, without that row* | 260, 260, 261 | 1,101, 1,108 | |
| The most requested pieces stay in the unit cache (TinyLFU) | 252, 247; reads 44 to 27 | 1,062; reads 103 to 60, but AES 148 to 167 | No; see below |
| The cipher runs in steps of 1,536 bytes, with a prefetch before each | 248, 247 | 1,059, 1,040; AES 167 to 133 | Yes |

TLS 1.2 is now encrypted on the I/O threads too, and a ticket's unknown fields are discarded only if it has some. Neither was measured.

- **Hot pieces** gain 4%, since the cipher then reads from memory what the copy did. They would also fill the 128 MiB that a node [reserves for bursts](buffer-allocation.md), and a library of real size has few hits outside a premiere.
  The code is in the commit "Keep the most requested pieces in the unit cache".
- **Prefetching** [had failed before](encrypted-data-path.md). Half of the cipher's samples were on its loads. In a loop, a cold unit takes 120 µs, 151 with a prefetch for each record, 97 with steps of 3,072 bytes and
  88 with 1,536; a hot one 52, 57, 65 and 70. A prefetch of only every fourth line makes it 166 to 203.
- **Encrypting from a mapping** takes 96 to 111 µs with the CRC, against 120 to 155, so about 4% of a node. It would send bytes that may have changed since their verification.
- **Huge pages for all code and libraries** gave nothing (a small run: 335 against 281, with page faults). I had expected nested TLB misses to explain the cold code.
- **53 wakeups a second for all sockets** saved about 15% of a small node, but took the median start from 0.09 to 0.25 s. Deferring only the viewers' sockets left it at 0.10 s.

## Full size

`one_group_peak.json --tls` on an idle 32-core machine, alternately, with seeds 101 to 103 and 15 GB of titles. The new build had the hot pieces and the 24 jobs for each thread.

| Build | Gbit for each server CPU-second | `link_efficiency` | Start, p99 (s) | Seek, p99 (s) | Stalled viewers |
|---|---|---|---|---|---|
| 0.3.0 | 3.77, 3.83, 3.86 | 0.629, 0.642, 0.625 | 0.59, 0.54, 0.62 | 0.34, 0.40, 0.38 | 0, 0, 0 |
| New | 3.95, 3.79, 3.75 | 0.705, 0.688, 0.666 | 0.56, 0.70, 0.60 | 0.54, 0.46, **5.70** | 0, 0, **93** |

All six runs fail a bound. I had expected 1.15 times. The group carries 7 to 12% more, but each costs the same. Three things differ from the comparison above: the code before these changes already
cost 2 to 4% more than 0.3.0, and its head-end twice as much; a node takes 1.95 cores here, so several threads share its units whatever the policy; and a unit costs 2,050 µs here against 1,700 at half the
size, with 24 of 32 cores busy. That points to shared caches, memory or sibling threads, which I could not measure.

In the run that stalled, the virtual cores waited 18 s for the host, against 1 to 5 s in the others, and no logs were kept. Reading the code found a defect that fits: each queued read had its own task, and a
saturated loop runs only one generation of tasks in an iteration, so it started one read in each. A busy loop now submits all of them at once. The threads also have their former parallelism again.
The final build then ran alternately with the one before all of these changes, on another idle machine:

| Build; seeds 101, 102, 103 | Gbit for each server CPU-second | `link_efficiency` | Start, p99 (s) | Stalled viewers | The virtual cores waited (s) |
|---|---|---|---|---|---|
| Before (`10057268`) | 3.53, 3.43, 3.54 | 0.586, 0.571, 0.478 | 1.07, 1.02, 1.70 | 0 | 13, 6, 422 |
| After (`9d261ccb`) | 3.49, 3.48, 3.49 | 0.603, 0.602, 0.548 | 0.82, 0.69, 1.16 | 0 | 10, 59, 154, over two scenarios |

The stall did not return, which does not prove its cause. The changes gain nothing for each CPU-second at this size, and admit 3 to 6% more viewers in the two undisturbed pairs. Both builds are below the 0.63 that 0.3.0 reached on the earlier machine;
0.3.0 did not run on this one, so a regression is not excluded.

## The second round

Method as above, with `direct_cpu_benchmark.json` shortened to 56 s and 20 titles, on 16 cores beside builds. `perf record --call-graph dwarf` attributed the servers' own code to causes, which the first round had not done.
Thousandths of a core before any change, for 8 Gbit/s, 2,000 unit requests, 1,000 reports and 11 starts a second:

| Cause | Cost | Of which |
|---|---|---|
| The bytes | 650 | Reads 200, checksums 25, AES-GCM 115, sends and software interrupts 310 |
| Gateways | 315 | Sends 45, wakeups 40, handshakes 30, tokens 25, JSON 25, the copies of a report for eight nodes 15 |
| The nodes' handshakes: 14 for each start | 100 | 70 in OpenSSL 3.0, although the load's sessions resume. A key generation is 9 |
| Reports at the nodes, with their log | 120 | About half in searches of trees that are in no cache |
| Unit requests, before their read | 130 | The search for the next reader of a reconstruction 21, the ticket 19, the URL 17, the response's head 14, `TCP_INFO` 17 |
| The nodes' wakeups | 65 | |
| Polls, heartbeats and starts | 140 | Half on the head-end |

Seven nodes of one group ran different builds at the same time, once. The commit "Find streams by hash, and parse and verify a request with fewer copies" has the first row's changes.

| Change | One node; its own code | Kept |
|---|---|---|
| None | 197, 208; 57, 61 | |
| Hash tables for records, attachments, holds, watches and followers; the readers of a reconstruction in an array, with one clock reading; the HMAC keeps its key, and a credential is not encoded again; a URL is decoded once | 185; 47 | Yes |
| And viewers' sockets are polled every 38 ms | 187; 50 | No |
| Or 87 wakeups a second | 183; 47 | No: it lengthens every step of a start |
| Or jemalloc's thread cache up to 2 MiB | 181; 50 | No: within the noise, and each I/O thread would keep units |
| Or `thp:always` | 181; 48, and 10 MiB more | No |

So a node gains 9%, and all servers about 7%. The parts of that commit were not run alone. By their samples, as shares of a node, the searches for streams fell from 5.2 to 2.0% and that for a reader from 1.4 to 0.3%.
No function of the nodes' own code now has over 0.7%.

| Gateways, for 1,000 reports a second | Cost | Kept |
|---|---|---|
| One worker thread instead of four; separate runs | 175 against 263 | No. A link of 10 Gbit/s needs four, and a playback cannot change its thread when the load rises. A gateway for reports alone can set `worker_threads = 1` |
| Polls every 57 ms instead of 19; side by side | 139 against 163 for each gateway | No: 3% of all servers, for up to 0.1 s more in each seek through a gateway |

**Wrong guesses.** I expected larger batches to halve the cost of cold code, as the first deferral had. The misses are mostly on each connection's and each stream's *data*, which no batch shares.

**Not built,** because each changes the loader's failover or the path of positions. The first two together might reach 1.3 to 1.4 times nginx:

| Option | Estimate from the profile | Obstacle |
|---|---|---|
| Audio in the response of its video, which also leaves one connection to each node | 150 | Players request the two independently, so a loader would have to withhold an audio request for a video request that may not come. The load model would gain more than a browser |
| Positions in the unit requests | 250 | A node gets one request in eight, so it must forward to a quorum. A player with a long buffer requests nothing for minutes, and needs the reports anyway |
| A report goes to a rotating quorum, as a library viewer's does | 35 | |

### Library viewers at full size

One run each with `perf`, shortened to 125 and 135 s, on an idle 32-core machine **without AVX-512**. intel-ipsec-mb 1.3 uses VAES only with it, so the cipher costs three times as much there. Cores, about 15 s after the kill:

| | `one_group_peak`, 12,000 viewers | `evening_peak`, with rebuilds |
|---|---|---|
| AES-GCM; checksums and XOR | 2.5; 0.7 | 2.9; 0.9 |
| Reads; sends and software interrupts | 1.2; 4.9 | 1.7; 4.4 |
| All other work of the nodes | 3.3 | 5.4 |
| Head-ends and etcd | 0.5 | 1.0 |
| The load | 8.6 | 8.3 |
| Idle | 9.7 | 7.0 |

Bytes take 74% of the nodes in the first, so without any other work they would reach about 1.35 times their figure, and not 1.4.

A start in `one_group_peak` waits about 0.25 s for its admission and 0.15 s for its first unit, at the median, in every period with over 100 starts a second; in calmer ones 0.06 and 0.04 s. The kill does not change that.
The cause is not traced. Candidates are the two syncs on a disk that seven nodes share, and loops that run inline work for up to 20 ms. In `evening_peak`, starts take 0.15 s at p99 until a fault, and over 1 s only
in the 5 s after the pause, the kill and the second burst of seeks.

## The last runs

All with `--tls`, on idle 32-core virtual machines without AVX-512. *Withheld* is the CPU time for which the virtual cores waited for the hypervisor, in seconds. No run had a wrong unit.

`direct_cpu_benchmark.json` at `dc9a070c`, alternately with Debian's nginx. The code before the second round did not run on this machine, so these runs do not confirm its 7%.

| | Gbit for each server CPU-second | Start, p99 (s) |
|---|---|---|
| nginx | 3.87, 3.73, 3.77 | 0.04 |
| Stripecast | 3.83, 3.39, 3.58: 0.99, 0.91 and 0.95 times | 0.15, 0.14, 0.14 |

`one_group_peak.json` with seeds 201 to 203, alternately. All six runs fail their bounds on efficiency and starts.

| Build | Gbit for each server CPU-second | `link_efficiency` | Start, p99 (s) | Seek, p99 (s) | Stalled viewers | Withheld |
|---|---|---|---|---|---|---|
| 0.3.0 | 3.73, 3.76, 3.83 | 0.530, 0.612, 0.603 | 0.81, 0.83, 0.82 | 1.84, 0.51, 0.41 | **947**, 0, 0 | 132, 3, 18 |
| `213ef20f` | 3.64, 3.52, 3.55 | 0.632, 0.608, 0.614 | 0.78, 1.00, 0.95 | 0.33, 0.41, 0.42 | 0, 0, 0 | 2, 23, under 11 |

The group carries as much as with 0.3.0, so the earlier 0.60 against 0.63 came from the machines. But **each byte costs 6% more,** in all three pairs by 2 to 8%. The head-end takes 4% of the servers' time; no profile of 0.3.0 was made beside it.

| Scenario | Commit | Viewers | Start, seek at p99 (s) | Least slack (s) | Stalled viewers | Withheld | Missed bounds |
|---|---|---|---|---|---|---|---|
| `evening_peak` | `dc9a070c` | 11,881 | 1.05, 1.59 | 0.93 | **1** | 18 | All of these |
| | | 11,873 | 1.06, 0.83 | 2.15 | 0 | 26 | Viewers, waits |
| | | 9,569 | 3.80, 6.56 | -21.2 | **8,223** | 1,070 | All of these, and 24,407 buffer overruns |
| | `dfce0cc0` | 11,914 | 0.98, 0.70 | 1.88 | 0 | 1 | Waits |
| `links_25_gbit` | `213ef20f` | 2,348, or 0.487 of the links | 0.93, 1.34 | 1.55 | 0 | Under 11 | Waits |
| `full_catalog` | `dfce0cc0` | 11,976 | 1.43, 0.04 | 3.30 | 0 | 10 | Starts |
| `mixed_evening_peak` | `dfce0cc0` | 8,689 | 1.05, 0.76 | 0.94 | 0 | 26 | Viewers, waits |

No histories were kept, so the single stall is unexplained. The least slack was positive, so it was no late unit, but an error, a player that did not continue, or a first frame after more than 10 s. The overruns are not analyzed either.
`full_catalog`'s starts were recorded at 0.58 s for 0.3.0, on another machine. That is probably a regression, since resumes now also write to a shard, but it was not traced.

## What stands in the way

- For library viewers, 0.70 of a node's 1.03 cores are copies, the cipher and the emulated network. 1.4 times 0.3.0 leaves about 0.1 for all the rest, which now takes 0.33.
- For direct delivery, 1.3 times nginx is about 1,350, of which the bytes take 900. The other 1,300 would have to shrink by two thirds. That takes fewer events, not faster ones: positions
  in the unit requests instead of through a gateway to eight nodes, audio in the response of its video, and one connection to each node instead of two.
- Admission's CPU model needed no change: its calibration times the same steps, and measured cost replaces it under load.
