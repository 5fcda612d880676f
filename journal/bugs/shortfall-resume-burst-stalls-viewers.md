# K28: A burst of TLS resumes stalls admitted viewers when CPU time is short

**Found by** `crowd_resumes_in_phase.json` on two and four cores. K47 is the suite's answer to that, which was more cores.

**Cause.** New streams were paced to the idle CPU time, but resumes were not, nor did they count against new streams. All handshakes of a burst then share the cores with the playing
streams. A viewer shows its first frame on two connections while its other six still wait, and gives those up after 4 s.

**Fix.** Resumes and starts share one queue in the group's owner. A start that would wait is refused, as before. A resume is answered at once, but beyond a burst of 1.5 s its
ticket's `connect_delay_ms` makes the viewer wait for its turn. A stream counts at most once in 5 s, so one that resumes in a loop delays nobody. The response itself is not delayed, because
timeouts would repeat the request.

| With TLS | Stalled viewers | Least slack, s | Start wait at p99, s |
|---|---|---|---|
| `resume_burst_on_one_core.json`: before | 0 | 1.48 | 3.2 |
| Paced | 0 | 3.18 | 7.8 |
| `crowd_resumes_in_phase.json` on two cores, two of its six bursts: before | 0 | 0.18 | 7.5 |
| *Not kept:* handshakes on threads with nice 10, and for a tenth of the loop's time | 267 | -2.85 | 5.2 |
| All six bursts: paced; two runs | 6, 11 | -0.03, -0.98 | 9.0, 9.8 |
| *Not kept:* paced, with those threads, while the hypervisor withheld up to 14 cores | 327 | -5.35 | 10.6 |

A low priority for handshakes is the obvious remedy, and wrong. First frames come sooner, and the other six connections of viewers that already play starve.

**Not fixed.** In `crowd_resumes_in_phase.json` on two cores, the viewers' half of each handshake runs on the nodes' cores too, which no head-end can foresee. About 650 resumes then take
both cores for 7 of every 10 s, and the load process's own timers are up to 1 s late. `open/resumes_on_two_cores.json` is that case. Viewers of 0.2.0 are not paced.

| Later runs of that file, on a shared host | Viewers without a frame for 10 s, or with a timer 1 s late | Least slack, s | Start wait at p99, s |
|---|---|---|---|
| Unchanged; two runs | 0, 2 | 1.22, 0.47 | 7.2, 9.0 |
| *Not kept:* resumes 1.6 times as far apart | 5, 0 | 2.20, 0.56 | 9.8, 9.8 |

No unit missed its deadline in those four. Slower pacing only moves the last first frames towards the checker's limit of 10 s, and would lengthen every burst on hosts that the viewers do not share.
Forms of it that take under 50 s on one core stalled viewers in only 2 of 11 runs, so CI has no test of it.
The simulator cannot replace them. The cause is the CPU time of the viewers' TLS handshakes, and the kernel's division of two cores between them and the nodes. The simulator has neither TLS nor a cost for a
connection, so a failure there would show only the constants chosen for them.

**Gateways** were exempt at first, because a playback opens further sessions with its ticket, and each would have waited again. The delay now counts from the grant's arrival, so their resumes are paced too.
A takeover joins the queue but does not wait: its player is playing, so a delay would only move the stall to it.

**K47,** judged by a reviewer who had not written it: more cores for a run are right where the load process is the bottleneck, but they left no test of nodes that are short of CPU time.
`resume_burst_on_one_core.json` is that test. It gives all nodes one core and the viewers another.

**Cost.** In a burst, the last viewers wait longer than the CPUs require, and new viewers are refused with `cpu` until it ends. The ticket has one more field.

**Tests.** `ResumeBurstTest`, `GroupLinksTest.OpensNoLinkDuringTheConnectDelay`, `StreamSessionTest.WaitsOnlyForTheRestOfTheConnectDelay`, and that scenario, whose bound of 2 s of slack lies between its two runs above.
The unit tests were seen to fail without each of these: the ticket's delay, the delay for gateways, the count of takeovers, the limit of one resume in 5 s, the grant's age, and both of the viewer's waits.
