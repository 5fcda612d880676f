# Comparing with MinIO and nginx

## Problem

A comparison is only fair if all systems get the same links, library, viewers, faults and judge.

| Option | Finding |
|---|---|
| A separate HTTP load program with its own stall statistics | The starting point. It had another arrival pattern, no title ends and its own definition of a stall. It gave nginx 660 / 660 / 720 and tuned MinIO 340 / 150 / 40 viewers (kill / cut / pause), some from one trial, with 50 ms link queues |
| An HTTP viewer inside `stripecast-load` (chosen) | Shares the workload, history and checker. It keeps the tuning: least-loaded server, Range retry, 1 s progress timeout for nginx and 2.5 s for MinIO |

## Results

`scripts/benchmark` with default settings, on idle 8-core virtual machines of one kind. MinIO's trials with over 100 viewers
ran alone, and all others three at once. Cells list seeds 1, 2 and 3; bold counts passed all three.

| System | Fault | Viewers | Stalled viewers |
|---|---|---|---|
| Stripecast | kill | **577 / 588 / 588** of 800 offered | 0 / 0 / 0 |
| | cut | **587 / 588 / 586** | 0 / 0 / 0 |
| | pause | **586 / 591 / 584** | 0 / 0 / 0 |
| nginx | kill | **660**; 680 | 0 / 0 / 0; 72 / 73 / 62 |
| | cut | **660**; 680 | 0 / 0 / 0; 67 / 77 / 44 |
| | pause | **700**; 720 | 0 / 0 / 0; 3 / 1 / 0 |
| MinIO | kill | **340**; 360 | 0 / 0 / 0; 8 / 1 / 5 |
| | cut | **70**; 90; 110; 130; 150 | 0 / 0 / 0; 1 / 0 / 0; 2 / 2 / 1; 4 / 3 / 1; 4 / 1 / 3 |
| | pause | **10**; 20; 40 | 0 / 0 / 0; 0 / 1 / 0; 0 / 1 / 1 |

| Stripecast's worst trial over | Kill | Cut | Pause | Storage (1.37) |
|---|---|---|---|---|
| MinIO | 1.70 | 8.4 | 58 | 1.16 |
| MinIO at 340, 150 and 40, which the separate load program gave it | 1.70 | 3.9 | 14.6 | |
| nginx | 0.87 | 0.89 | 0.835 | 0.68 |

The goal of 0.84 of nginx is missed through a pause by three viewers. nginx's 700 exceed what seven links carry, so it would stall
if the pause turned out to be a crash; Stripecast admits only what survives that. With a storage budget of 1.395, which is
0.70 of nginx's storage, the ratio is 0.85, and with look-ahead it is 0.89 ([look-ahead.md](look-ahead.md)).

The MinIO stall that I inspected, at 90 viewers through a cut, was a new viewer's second unit, which waited for the progress timeout.
Servers played 2.8 to 2.9 Gbit for each CPU-second with Stripecast, 13 to 17 with nginx and 0.3 to 0.4 with MinIO.

## Earlier results on a busy host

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
