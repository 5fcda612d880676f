# One queue for a gateway's link

## Problem

Without any fault, stock players stalled at a full gateway. It admitted 85% of its link's raw rate, let each playback download at 1.1 times its bitrate, gave out 5% more as spare capacity,
and sent the bursts of starts at three times real time on top. The link carries about 95% as payload. Once it was saturated, TCP shared it by connection, so a player that had just started
waited as long as one with 28 s of buffer. Nothing in the gateway knew which of them could wait.

## Options

| Option | Result |
|---|---|
| Admit less | Not tried. 1.1 times the reservations and the spare capacity fit at about 80%, but the bursts of a fast ramp or of many seeks exceed any such margin |
| Lower the tolerance to 1.0, and make bursts wait for spare capacity | Not tried. A full gateway then builds no buffer, and segments above the mean bitrate stall. It also leaves the reservations of paused players unused |
| Pace each socket in the kernel | Not tried. It needs a rate for each connection, which is the same decision with less knowledge |
| Start responses at the link's goodput, earliest deadline first | Chosen. The reservations sum to less than that rate, so every deadline can be met, and whatever remains fills the shortest buffers first |

The gateway estimates when the player needs a segment from what it has sent to that player (`PlayoutClock`). The estimate is capped at 7 s, because a player may run faster or skip. The first segment after a start or a
seek is due in 4 s: waiting for it is no stall, whereas sending it creates a deadline 2 s later. Playlists and cues have no deadline, and get a fair share for each link.

The wait comes before the last check of the stream's lease, and not in the HTTP layer where the length is known. A response that waited after that check could begin after an acknowledged revocation. So a file pays its
full length, and the response refunds what a range or gzip saves.

The spare capacity is a second instance of the same queue, in front of the fetches. It replaces four rules for one account, and the separate turns of [bursts](gateway-bursts.md).

## Results

All runs had TLS and three cores of a host that other work saturated. "Large" has players of 4 Mbit/s at 1 Gbit/s. "Small" is `faults/full_gateway_fills_buffers.json`.

| Run | Viewers | Stalled | Least slack | Start at p99 |
|---|---|---|---|---|
| Large, 0.4.0, seed 11 | 216 | 56 | -3.3 s | 5.1 s |
| Large, first version, seeds 11, 12, 13 | 220, 194, 202 | 0 | 3.9, 3.9, 0.8 s | 1.1, 0.4, 2.9 s |
| Large, final, seeds 13, 14, 15 | 203, 221, 194 | 0 | 3.9, 3.9, 3.9 s | 0.8, 0.2, 0.1 s |
| Small, 0.4.0 | 156 | 64 | -2.2 s | 3.9 s |
| Small, first version; the first run beside the one above | 158, 158 | 0 | 0.3, 3.3 s | 0.2, 0.2 s |
| Small, all seek within 2 s: first version | 153 | 8 | -2.0 s | 4.2 s |
| The same, with deadlines from the time of sending, and a credit of 40 ms instead of 100 | 154 | 7 | -2.1 s | 2.4 s |
| The same, with the two changes below | 153 | 0 | 0.4 s | 1.9 s |
| The same, final: a start is due in 4 s instead of 3, and the cap is 7 s instead of 6 | 153 | 0 | 1.7 s | 2.3 s |
| Small, downlinks of 3 Mbit/s, seed 22: before and after that change | 144, 144 | 1, 1 | | 1.2, 1.9 s |

My guesses for the stalls after the burst were deadlines that were too early, and packet loss after a burst of credit. Neither removed them. The same viewers stalled in both runs, each after a short seek ahead:
its request followed the aborted one, so the gateway assumed a buffer that the player had discarded. A gap or an aborted request now counts as a seek. A skip inside the buffer stays invisible, so the slack of a player that
only keeps pace decays to that of a start, which lets it pass the standing queue of those that fill their buffers. The two changes were measured together.

The stall with slow downlinks remains. That player sought to the segment after the one that it was loading, and its next two segments took 2.6 and 2.4 s. Treating any gap as a possible seek in the reader's budget
did not help, and was not kept. My untested guess is that it aborted a response that was already being written, which the gateway does not see, and so kept the 1.1 times real time of a player that fills its buffer.

## The reserve for a loss

| Option for concurrent starts | Why not, or cost |
|---|---|
| Give each of N gateways 1/N of what is left | With uneven traffic, one gateway reaches the limit only geometrically, and never admits a playback that exceeds its share |
| Ask a head-end for every start | A request to each head-end for each start |
| Reserve first, and ask once 1% of the capacity is unreported | Chosen. Takeovers may use 2% more than new playbacks, so the survivors have room for what all gateways have not reported. Such a start waits for one more round trip |

For a player that a full survivor refuses, the first attempt was a second nginx upstream that passes a 503 on. With five full gateways, 5 of 84 players were still refused: nginx counts that 503 as a failure,
and excludes the gateway for 10 s, also for the players that it has just accepted. `max_fails=0` would bring back the waits for a silent gateway. nginx never counts a 403, so it now asks for a refusal
with that status, and all 84 continue.
