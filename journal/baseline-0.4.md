# The scenarios of 0.4 on the design of 0.3.0

## Problem

Every scenario of 0.3.0 played through the C++ viewer library. The only HLS load test had four titles and no shaped links, so nobody saw
what HTTP players cost. A probe on loopback then measured 1.66 Gbit for each server CPU-second against nginx's 7.9, and 10.1 with
OpenSSL 3.5. These runs are the reference for the work on tracks, direct delivery, the gateway cache and dual parity.

## Method

All runs used `--tls` and `--data-directory /dev/shm`, with the programs and tools of commit `e84cd82`: the servers of 0.3.0 with the first
fixes of 0.4. **The host was never idle.** It is a virtual machine with 32 cores, on which builds at idle priority and other tests ran throughout. *Host* is the
mean of all busy cores in the last two thirds of a run, the run's own included, and *stolen* the mean and the peak of what the hypervisor withheld.
A result with a host near 32 shows this host's limit as much as the design's. The three smallest files ran on four cores, and the others on all.

## CPU cost: `direct_cpu_benchmark.json`

2,000 `http_tuned` players, with a node killed. The three systems alternated. No viewer stalled. Stripecast fails only the bound on
`gateway_byte_share`, which is 1.

| Round | System | `server_gbit_per_cpu_s` | Server cores | Host | Stolen |
|---|---|---|---|---|---|
| 1 | Stripecast | 1.81 | nodes 1.8, gateways 2.7 | 27.3 | 2.1, 7.5 |
| 1 | nginx, OpenSSL 3.0 | 3.91 | 2.2 | 26.1 | 1.9, 7.5 |
| 1 | nginx, OpenSSL 3.5 | 4.63 | 1.8 | 18.8 | 0.8, 4.6 |
| 2 | Stripecast | 1.87 | nodes 1.7, gateways 2.6 | 29.2 | 0.2, 1.1 |
| 2 | nginx, OpenSSL 3.0 | 3.71 | 2.2 | 24.3 | 0.6, 1.7 |
| 2 | nginx, OpenSSL 3.5 | 4.27 | 2.0 | 21.1 | 1.5, 4.7 |
| 3 | Stripecast | 1.76 | nodes 1.8, gateways 2.8 | 23.9 | 0.7, 1.8 |
| 3 | nginx, OpenSSL 3.0 | 3.78 | 2.2 | 27.5 | 0.5, 1.7 |
| 3 | nginx, OpenSSL 3.5 | 4.84 | 1.8 | 11.4 | 0.1, 0.9 |

`system_link_efficiency` is 0.206 against nginx's 0.413, at a load that fills neither. A gateway holds 1.7 GiB and 11,200 descriptors for its 1,000 players.

The expectation was nginx at 7.9 and 10.1, as in the probe, whose tuning these runs share. It is at half of that, while Stripecast is not slower than
in the probe, which also counted a load balancer. The cause was not isolated. Here each packet passes two veth pairs and a shaper in the sender's CPU time, and each
player keeps connections to eight servers instead of one. So compare only figures of the same tool. OpenSSL 3.5 gains 1.15 to 1.28 times here, and part of that
may be the lower host load that its runs happened to have.

## Capacity: `direct_capacity.json`

One run each. nginx has no admission, so it was also offered fewer viewers than the file's 7,000. **Every run fails**; nginx would always fail the bound on `storage_overhead`, with 2.01.

| System | Offered | Mean viewers | Stalled sessions | `system_link_efficiency` | Start, seek (p99, s) | Gbit for each CPU-second | Host | Stolen |
|---|---|---|---|---|---|---|---|---|
| Stripecast | 7,000 | 257 | 0 | 0.014 | 0.16, 0.36 | 0.12 | 29.5 | 0.1, 0.4 |
| nginx, OpenSSL 3.0 | 7,000 | 6,868 | 8,806 | 0.797 | 7.9, 4.3 | 2.12 | 31.3 | 0.1, 1.0 |
| nginx, OpenSSL 3.5 | 7,000 | 6,862 | 8,430 | 0.796 | 8.2, 4.2 | 2.26 | 29.9 | 1.0, 9.7 |
| nginx, OpenSSL 3.0 | 6,000 | 5,928 | 868 | 0.712 | 4.7, 3.0 | 3.19 | 31.9 | 0.1, 0.4 |
| nginx, OpenSSL 3.5 | 6,000 | 5,983 | 27 | 0.721 | 1.6, 2.2 | 3.93 | 29.5 | 0.3, 2.8 |

Stripecast is limited by the file's two gateways of 700 Mbit/s, which are sized for direct delivery. Half of each link is the takeover reserve, and
`top_quality_share` is 0.47. Its CPU figure includes 215,000 refusals in the window. 7,000 viewers need 28.9 Gbit/s of payload from
29.4 Gbit/s of surviving links, which is more than they carry. With 6,000 and OpenSSL 3.5, all stalls are in the seek burst just after the kill.
nginx's stall-free capacity was not found, and needs an idle host.

## The other files

All fail, so all stay in `scenarios/open`. No run had a wrong unit or an unreadable title.

| File | Result | Host | Stolen |
|---|---|---|---|
| `proxy_faults.json`, without `gateway_cache_mib` | 1,172 of 1,200 viewers. 3 stall while no head-end is up or as they return, two of them with the 409 below. Starts wait 1.7 s and seeks 5.1 s. 1.16 Gbit for each CPU-second | 30.4 | 0.1, 1.6 |
| `direct_faults.json` | 98 of 500 viewers fit the gateways' links. 107 sessions stall, the first after the gateway's pause, and 23 reconnects are refused. 6 resumes are too early, because the full gateway answered position reports with 503 | 22.3 | 0.4, 3.5 |
| `gateway_overload.json` | The gateway admits by its link, not by its one core. Stalls begin at about 450 viewers, and 3,362 sessions stall; 763 viewers against a bound of 1,100. It reaches 9.4 GiB and the host's limit of 20,000 descriptors | 23.7 | 0.1, 1.3 |
| `mixed_evening_peak.json` | 3,011 of 12,000 viewers, and 4,738 sessions stall, from the fifth second on. Players' requests to the gateways time out by the thousand and are repeated, and the run never recovers. The host was saturated | 31.7 | 0.0, 0.1 |
| `abandoned_sessions.json` | 105 viewers against a bound of 140: abandoned playbacks keep their reservations, so new ones are refused for lack of link capacity. No stall. The gateway reaches 2.5 GiB | 27.2 | 0.2, 3.4 |
| `lost_group_with_replicas.json` | No stream moves: 133 sessions stall, 99 of them to the end, and 4 reconnects are refused. 393 of 450 viewers | 26.3 | 2.4, 6.9 |
| `unavailable_group_with_replicas.json` | 111 sessions stall, all to the end. Its 8 position violations were the load program's: a stalled player reported the end of its last unit | 26.3 | 2.4, 5.8 |
| The same at `982b44d`, with that fixed | 111 stall, 108 to the end; no position violation | 23.6 | 1.5, 4.0 |

The runs found one bug that no test had: when a player moves between two live gateways, its playback can end with 409, "the stream has another
ticket". The overloaded `mixed_evening_peak.json` had about 580 such errors.

The ten files with `parity_count` 2 were not run, and the runner refuses them. `library.replicas` is reached by preparing each title for a growing
audience, which also builds mirror layers; that is why the two files with replicas store 3.3 to 4.2 times their titles.

## The evening peak before and after the fixes

`evening_peak.json --tls`, with library viewers, in alternating runs on an otherwise idle virtual machine with 32 cores. No run had a stall, a wrong unit, a
wrong position or a lost title. All six miss the bounds of 0.25 s for starts and seeks.

| Commit | Viewers | Least slack (s) | Start, p99 (s) | Seek, p99 (s) | Gbit for each server CPU-second | Stolen CPU time (s) |
|---|---|---|---|---|---|---|
| `b6d72c3` (0.3.0) | 11,957 | 2.27 | 0.76 | 0.43 | 3.77 | 83 |
| `9f82f63` | 11,967 | 2.38 | 0.71 | 0.59 | 3.72 | 14 |
| `b6d72c3` | 11,966 | 2.38 | 0.67 | 0.54 | 3.80 | 37 |
| `9f82f63` | 11,927 | 2.02 | 1.00 | 0.80 | 3.51 | 104 |
| `b6d72c3` | 11,951 | 2.16 | 0.84 | 0.60 | 3.87 | 61 |
| `9f82f63` | 11,967 | 2.45 | 0.71 | 0.50 | 3.81 | 17 |

The new code is lower in CPU efficiency in each pair, by 2% at the median. That was not profiled.
