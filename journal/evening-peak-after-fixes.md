# The evening peak after the first fixes

One run of `evening_peak.json --tls`, on an otherwise idle host, had no stall, wrong unit or position violation. It **failed three
bounds**:

| Key | Result | Bound |
|---|---|---|
| `viewers_mean` | 11,840 | At least 11,900 |
| `start_wait_p99_s` | 1.29 | At most 0.25 |
| `seek_wait_p99_s` | 0.39 | At most 0.25 |

All 13,575 refusals came in seconds 67 to 91, 101 to 106 and from 119 for a few seconds. Each period began while the hypervisor withheld
8 to 17 of the 32 cores (`stolen_cpu_cores`), and ended within 6 s after it had stopped. The least slack was 1.55 s.

That explains the refusals, but does not show that the fixes cost nothing. Two of them lengthen a start: a position now waits for
four nodes, and a first unit under 750 kB waits for the second. Alternating runs with 0.2.0 on a host that keeps its cores would tell.

## A comparison with 0.2.0

One run of each, one after the other, with TLS and node data in memory. Neither stalled a viewer, and **both failed the same three
bounds**, because the hypervisor withheld a quarter of the cores throughout.

| Key | 66e7aa5 | 0.2.0 |
|---|---|---|
| `stolen_cpu_cores`, mean and maximum | 8.6, 14.9 | 8.0, 12.3 |
| `viewers_mean` | 10,753 | 11,014 |
| `start_wait_p99_s` | 0.93 | 0.73 |
| `seek_wait_p99_s` | 0.50 | 0.43 |
| `min_slack_s` | 2.44 | 2.16 |
| `server_gbit_per_cpu_s` | 3.32 | 3.55 |

One pair cannot tell whether the differences are costs of the fixes.

## Three pairs on an idle machine

0.2.0 and c150540 ran alternately on a fresh 32-core machine, with TLS and node data in memory. Its cores waited at most 18 s in
total for the hypervisor in a run. No run stalled a viewer or refused an admitted one. **All six failed the bounds of 0.25 s on starts and
seeks,** and met the others.

| Key | c150540 | 0.2.0 |
|---|---|---|
| `viewers_mean` | 11,954, 11,958, 11,978 | 11,951, 11,968, 11,972 |
| `start_wait_p99_s` | 0.72, 0.70, 0.55 | 0.59, 0.50, 0.48 |
| `seek_wait_p99_s` | 0.68, 0.57, 0.28 | 0.50, 0.34, 0.25 |
| `min_slack_s` | 2.21, 2.03, 2.53 | 2.14, 2.55, 2.64 |
| `rebuild_mbit` | 619, 660, 778 | 708, 737, 786 |
| `server_gbit_per_cpu_s` | 3.49, 3.47, 3.77 | 3.54, 3.76, 3.77 |

The fixes cost no admissions. Starts and seeks were slower in each pair, by 0.03 to 0.23 s at the 99th percentile.

## The release

One run of ceeaa15 with TLS had no stall, wrong unit or position violation. It **failed two bounds**, with a mean of 11,677 viewers and starts of 0.93 s at the 99th percentile. The hypervisor withheld
7.6 cores on average and up to 16, most of them during the first 70 s, when nearly all refusals came.
