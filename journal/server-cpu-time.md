# Where the servers' CPU time goes

Status: **all three targets are missed.** Direct delivery is below nginx, and library viewers at full size cost what they did with 0.3.0.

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

## What stands in the way

- For library viewers, 0.70 of a node's 1.03 cores are copies, the cipher and the emulated network. 1.4 times 0.3.0 leaves about 0.1 for all the rest, which now takes 0.33.
- For direct delivery, 1.3 times nginx is about 1,350, of which the bytes take 900. The other 1,300 would have to shrink by two thirds. That takes fewer events, not faster ones: positions
  in the unit requests instead of through a gateway to eight nodes, audio in the response of its video, and one connection to each node instead of two.
- Admission's CPU model needed no change: its calibration times the same steps, and measured cost replaces it under load.
