# Network I/O: event loop, send method, congestion control, TLS

## Problem

At the peak, 48 node processes send 48 Gbit/s, and CPU time for each byte is a headline figure. A first version on
Boost.Asio had two known costs: `async_wait` calls `epoll_ctl` every time, and each change of the earliest timer calls
`timerfd_settime`.

The loop now runs on libev ([cpu-per-viewer.md](cpu-per-viewer.md)); the "Asio" rows below are the product's runtime of that time.

## Method

`tools/benchmark/measure-transport` runs pairs of `transport-probe` processes across tbf-shaped veth links (MTU 1500). A
sender reads units of 0.5 to 1.5 MB from a cached 1 GB file, checksums them and sends them over 500 connections, four at
a time. The receiver verifies each unit and keeps the last 256. The host is a shared 32-core AMD EPYC virtual machine.

The first attempt ran the variants one after another. It was useless: compilers were running, and the same variant gave
senders 124 to 131 and receivers 77 to 104 ms for each Gbit. The figures below come from running all variants **at the
same time**, two 1 Gbit/s pairs each, so that they share the noise, three times, at a load average of up to 37. Compare
within a column position, not with other pages. They are process CPU time; software interrupts on idle cores added 80 to
210 ms in the sequential runs. Every variant filled its link.

## Results, in CPU ms for each Gbit

| Variant | Sender | Receiver |
|---|---|---|
| Asio, read + CRC + send, BBR (chosen) | 95, 111, 115 | 82, 104, 106 |
| Edge-triggered epoll without a library | 82, 104, 101 | 70, 85, 80 |
| io_uring for file and sockets (`MSG_WAITALL`, deferred task work) | 86, 99, 98 | 84, 88, 80 |
| epoll, CRC on a mapping + `sendfile` | 73, 94, 93 | 67, 84, 81 |
| epoll, read + CRC + `MSG_ZEROCOPY` | 93, 115, 117 | 79, 97, 100 |
| Asio, cubic | 82, 101, 102 | 94, 112, 113 |
| Asio, TLS 1.3 with AES-128-GCM | 214, 244, 228 | 228, 293, 249 |

The Asio rows include one extra `poll()` for each wakeup, left from the experiment on wakeups below.

- **The wakeups cost more than the copies.** The shaper releases one 52 KB packet (mean) for each timer interrupt, and
  each wakes the receiver: 20,000 context switches a second at 7.7 Gbit/s. In a profile of the probe, the three copies took
  328 samples and both CRCs 87, against more than 1,000 for interrupts and task switches. `epoll_ctl` took 30.
- **`sendfile` saves 10% of the sender**, much less than the 30% that I expected. It sends the page cache as it is later,
  not the bytes that were verified, so it is not used.
- **`MSG_ZEROCOPY` costs 10 to 15% more**, as expected where delivery is local: the kernel then copies anyway. It may
  gain on a real network card; that was not measured.
- **io_uring equals epoll.** System calls are not the cost at these transfer sizes.
- **Asio costs 6 to 16% more than plain epoll in the sender and 17 to 32% in the receiver** at 1 Gbit/s a process. At
  3.2 Gbit/s a process the two are equal (sender 126 to 150 against 131 to 137), probably because the code stays in cache.
- **cubic moves 10 ms from the sender to the receiver.** The sum is equal, so the host's setting is left alone.
- **TLS adds about 120 ms to the sender and 160 ms to the receiver.** OpenSSL 3.0 ran AES-128-GCM at 1.9 GB/s on the
  loaded host, which explains 65 ms on each side; the rest is two more copies and smaller system calls. The kernel has no
  kTLS. Records are batched into 128 KiB writes and 80 KiB reads.

## Limiting wakeups

Since wakeups dominate, I let the loop sleep when it had woken more than N times a second.

| Rate of a process | No limit | 2,000 a second | 1,000 a second |
|---|---|---|---|
| 0.96 Gbit/s, receiver | 82, 104, 106 | 85, 104, 103 | 91, 95, 97 |
| 3.2 to 3.4 Gbit/s, receiver | 66, 58, 58 | 63, 54, 54 | 55, 45, 46 |
| Unshaped, receiver (one run) | 48 at 10.1 Gbit/s | 31 at 12.9 | 26 at 14.2 |

It helps only busy receivers. I did not keep this form, because it also adds a millisecond to each step of a sequence of
disk or worker operations. An attempt to measure it on 12,000 viewers failed: the hypervisor took part of the CPU time
and the cluster was overloaded in every variant.

## Timers

All timers of a loop share one Asio timer (`TimerQueue`). Postponing a timer stores a number, and the kernel's timer is
set only when the earliest expiry moves earlier or has passed. The simulator uses the same class.
