# Comparing with MinIO and nginx

## Problem

A comparison is only fair if all systems get the same links, library, viewers, faults and judge.

| Option | Finding |
|---|---|
| A separate HTTP load program with its own stall statistics | The starting point. It had another arrival pattern, no title ends and its own definition of a stall. It gave nginx 660 / 660 / 720 and tuned MinIO 340 / 150 / 40 viewers (kill / cut / pause), some from one trial, with 50 ms link queues |
| An HTTP viewer inside `stripecast-load` (chosen) | Shares the workload, history and checker. It keeps the tuning: least-loaded server, Range retry, 1 s progress timeout for nginx and 2.5 s for MinIO |

## Results

`scripts/benchmark`: 8 nodes at 400 Mbit/s, 4 Mbit/s titles on tmpfs, no TLS, 90 s with the fault at 50 s. Six to eleven
trials ran at once on a 32-core host that also compiled. Cells list seeds 1, 2 and 3; `-` was not run.

| System | Fault | Viewers | Stalled viewers | `link_efficiency` |
|---|---|---|---|---|
| Stripecast | kill | 595 / 587 / 589 of 800 offered | 0 / 0 / 0 | 0.743 / 0.733 / 0.736 |
| | cut | 590 / 593 / 592 | 0 / 0 / 0 | 0.737 / 0.741 / 0.740 |
| | pause | 593 / 581 / 587 | 0 / 0 / 0 | 0.741 / 0.725 / 0.733 |
| nginx | kill | 660 | 0 / 0 / 0 | 0.824 |
| | | 680 | 72 / - / - | |
| | cut | 660 | 0 / 0 / 0 | 0.824 |
| | | 680 | 84 / - / - | |
| | pause | 680 | 0 / - / - | 0.850 |
| | | 700 | 0 / 0 / 1 | |
| | | 720 | 1 / - / - | |
| MinIO | kill | 340 | 0 / 0 / - | 0.425 |
| | | 360 | 19 / - / - | |
| | cut | 130 | 0 / 2 / - | 0.160 |
| | | 150 | 1 / - / - | |
| | pause | 10 | 0 / - / - | 0.012 |
| | | 20 | 0 / 1 / - | |
| | | 40 | 1 / - / - | |

| | Stripecast | nginx | MinIO |
|---|---|---|---|
| Storage | 1.395 | 2.007 | 1.180 |
| Gbit for each server CPU-second | 1.8 to 2.0 | 11 to 15 | 0.23 to 0.34 |

Against the most favorable peer figures of either viewer (340 / 150 / 40), Stripecast's worst trials carry 1.73, 3.9 and 14.5
times MinIO's viewers. They carry 0.89 of nginx's through a kill or cut, and 0.85 through a pause (0.81 of the earlier 720),
on 0.70 of its storage. Stripecast's CPU figure includes the head-end and etcd and was taken at a load average above 100;
nginx is several times cheaper in any case.

nginx's stalls in the pause trials were new viewers whose second unit came 17 and 41 ms late while seven links were saturated.

## A mistake

An untested change made the HTTP viewer report a stall before every first frame. All peer trials of the second batch failed for
every viewer, even at 20 viewers, and are left out above; that is why some seeds are missing. A test now plays from nginx.
