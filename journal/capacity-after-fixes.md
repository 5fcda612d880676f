# What the fixes cost the main job

`capacity.json --tls` ran alternately with 0.2.0 and with 51685fd, three times each, on a fresh 32-core machine with node data in
memory. Nothing was tuned. All six runs passed, without a stall, wrong unit, position violation or refusal of an admitted viewer.
The cores waited 41 s in total for the hypervisor in the first run of 0.2.0, 7 s in the first of 51685fd, and about 2 s in the others.

| Key | 51685fd | 0.2.0 |
|---|---|---|
| `link_efficiency` | 0.734, 0.737, 0.734 | 0.734, 0.737, 0.737 |
| `viewers_mean` | 12,872, 12,934, 12,892 | 12,904, 12,947, 12,937 |
| `start_wait_p99_s` | 0.40, 0.17, 0.23 | 0.19, 0.15, 0.15 |
| `seek_wait_p50_s` | 0.030, 0.026, 0.027 | 0.023, 0.021, 0.022 |
| `seek_wait_p99_s` | 0.148, 0.085, 0.093 | 0.085, 0.075, 0.085 |
| `min_slack_s` | 2.36, 2.62, 2.71 | 2.64, 2.62, 2.53 |
| `server_gbit_per_cpu_s` | 3.62, 3.50, 3.56 | 3.61, 3.76, 3.60 |
| `max_node_rss_mib` | 147, 154, 155 | 140, 153, 145 |

The medians differ by 0.3% in capacity and by 1.6% in CPU cost. The first is inside the range of 0.2.0, and the second just
below it. Starts and seeks were slower in each pair. That fits a position's fourth copy and the extra round trip of a popular
title's seek, but no run isolated either.
