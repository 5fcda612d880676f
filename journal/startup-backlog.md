# Long waits for a first frame in a full, degraded group

## Problem

A start or seek gets the link only while every playing stream keeps its slack guard. A full group with a node dead and no spare has
little capacity beyond that, and its busiest link almost none. The checker fails a run in which a first frame takes over 10 s. Two
scenarios did:

- `everyone_seeks_at_capacity.json`: all 440 viewers resume at once, and later all seek within 1 s. Those whose first units avoid the
  busiest node start early. Their later units then have deadlines, and go before the 20 or 30 viewers that still wait for that node.
- `short_sessions_at_capacity.json`: sessions last 15 s. Each leaves two or three units unplayed, which no reservation covers, so the
  links stayed saturated while admission kept replacing viewers.

## Everyone seeks

20 to 30 runs shared the host. Rules:

- *Refuse*: no new viewers while a node at full speed has had startup work queued for 2 s.
- *Age*: a start that has waited 4 s lowers the guard by 0.3 s (commit `14b4ad1`).
- *Fill*: the backlog that a node reports includes its queue of starts, so a viewer in a large burst buffers a third unit. That
  unit has its playback deadline, so it delays the early starters without taking the link. *Fill early* does so only in a start's first second.

| Rules | Runs | Longest wait of a run: median and worst, s | Least slack, s | Median seek wait, s |
|---|---|---|---|---|
| None | 40 | 6.7, 11.0 | 1.06 | 1.6 |
| Refuse | 40 | 6.6, 9.5 | 0.98 | |
| Age | 40 | 6.3, 8.7 | 0.86 | |
| Refuse, age | 40 | 6.0, 11.1 | 0.90 | 1.5 |
| Fill early | 30 | 6.0, 7.1 | 1.12 | 1.7 |
| Refuse, fill early | 30 | 6.0, 9.2 | 1.10 | 1.7 |
| Refuse, age, fill early | 30 | 5.6, 6.8 | 0.98 | 1.7 |
| **Refuse, fill** | 30 | 6.3, 7.9 | 1.10 | 2.3 |
| The same, with deadlines after 0.3 s instead of 1 s | 30 | 6.1, 8.0 | 1.17 | 2.9 |
| Refuse, fill, age after 5 s | 30 | 6.4, 8.1 | 1.11 | |

The guess had been that refusals alone would end the tail, because the load falls by 1.5% a second. That is too slow. In the run with
11.1 s, one node had been saturated for 10 s before the burst.

The worst values are single runs, and do not separate the rows. *Fill* was chosen because its runs lie closest together (28 of 30 between 5.8 and 6.9 s)
and it costs no slack. *Age* spends the margin against stalls, which are a broken promise, on waits, which are not. With bursts of 35
and 50% of the viewers, *fill* moved the seek wait at p99 from 3.3 to 3.5 s (ten runs each). In `crowd_resumes_in_phase.json`, the least slack of
four runs was 1.03 s.

Not built: a lower limit for the busiest link, which would cost every small library 3.5% of its viewers.

## Short sessions

*Refuse* was removed after the table above, which was a mistake. The independent check then found a wait of 11.8 s with sessions of 25 s,
of which *fill* had added 2.2 s. *Refuse* is back, and a start that has waited 5 s takes no third unit. The two were measured together:

| Build | Longest wait of each of five runs, with sessions of 15 or 25 s |
|---|---|
| Fill | 5.9, 6.8, 6.8, 8.6 and 23.7 s; 80 viewers of the last waited over 10 s |
| Refuse, and fill for 5 s | 3.8, 5.8, 6.1, 6.5 and 6.7 s |

Both admitted the same number of viewers on average.
