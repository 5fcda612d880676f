# HTTP players in the load program

## Problem

Every scenario played through the viewer library, which no browser, phone or television can use. The only HLS load test,
`tools/hls_load`, had four titles, no shaped links, no seeks and fixed segment names, and compared a segment only with an
earlier download of it. The work of 0.4 is accepted through HTTP players, so they must be strict, cheap, and independent of
how a server stores and boxes a title.

## Titles

| Option | Result |
|---|---|
| Films from an encoder, as `tools/hls_load` had | Not built: the 160 titles of `direct_capacity.json` are 20 hours of video, and their checksums would have to come from a demuxer |
| Generated units given to `TitleClient`, as opaque titles are | Not built: they would bypass the ingest planner, which is where titles become tracks |
| Generated MP4 files in memory, given to `PlanIngest` | Chosen. One thread generates and hashes 4.3 GB/s. The runner ingests the 6.2 GB of `direct_cpu_benchmark.json` in 6.3 s, and the 23 GB of `direct_capacity.json` in 13 s |

The samples are decodable, so that no later validation at ingest rejects them: a gray H.264 slice and a NAL unit of an
unspecified type, or a silent AAC frame after a data stream element. A test has FFmpeg decode every frame. Audio has 64 kHz,
because 2 s are then exactly 125 frames. So scenarios do not test audio frames that straddle a segment boundary; the media tests do.

## What is compared

A checksum of a segment's bytes would break with every change of packaging. The player instead parses `moof` boxes as they
arrive and sums a hash of each sample's CRC, time, duration and keyframe flag. It keeps no media. The parser shares only
the reading of box headers with the servers.

To find a hidden drop in quality, the checker must know which rendition was requested. The nearest `BANDWIDTH` would be
ambiguous for close steps, and is the server's own claim. So each rendition has its own picture width, and each audio track its own language.

| A server that | Shows in |
|---|---|
| Changes a bit, serves the next segment, or omits one from a playlist | `wrong_units` |
| Serves a lower rendition's segments or playlist under a higher one's URL | `wrong_units` |
| Does not list the highest rendition | `top_quality_share` |
| Is so slow that players switch down | `quality_share` |
| Is silent inside a segment | `stalled_viewers` |

`tests/integration/load/test_faulty_servers.py` has a case for each row; the slow one uses a narrow downlink.

## Behavior that the specification left open

- **`http_default` reports `stopped` once,** unless its session is abandoned. Otherwise `abandon_fraction` would mean nothing for
  it, and `abandoned_sessions.json` has only such players. `abandon_fraction: 1` gives players that never report.
- **`http_default` starts with `GET /links/TOKEN/master.m3u8`,** as a stock player does. That answer has no stream id, so a viewer that will
  reconnect, or whose group is looked up, uses `POST /links/TOKEN/playbacks`, like `http_tuned`. At first all did, and no scenario loaded the other route.
- **That request moves to the next gateway at once** after a connection error, as a browser does among a name's addresses. With
  the 1 s delay of segments, a quarter of the starts after the loss of one of four gateways would wait for the player, not the system.
- **`http_tuned` times out after 1 s** and asks for the remainder. A gateway that answers reports meanwhile gets a second
  attempt, because it may be failing over between nodes, and a move evicts it. [The loader's rules](loader.md) have since replaced that.
- **A player's group is looked up only if a fault could excuse it:** with several groups, if stalls are allowed or the viewer reconnects. The lookup is a quorum read,
  which would otherwise count as server CPU time. The first rule left out reconnects and tried once, so one group's lost quorum excused wrong resumes in all.
- **A viewer that leaves an unstopped stream in a shared account moves to an additional account.** The stream counts toward `max_streams`, so the next start would
  revoke another viewer's. Refusing such files, the first design, missed `stopped` reports that fail. Revoking the stream would undo the abandonment.
- **An outage of all gateways excuses an older position only if it blocks reports.** A partition from the head-ends excuses only the wait for a start.
- **Static files are spread by segment,** with both copies in one group. Whole titles on two servers would put the most popular
  of 160 titles, 14% of the traffic, on two links; copies in any two servers would be lost to one fault in every group.

Wrong guess: a stalled player first reported the position 1 ms before the end of its unit. The gateway adds 1 ms for rounding, so
8 resumes of `unavailable_group_with_replicas.json` began one unit late. The player now reports its last frame's time.

## Cost

One process on one core of an AMD EPYC with VAES, 1,500 `http_tuned` players of 4.13 Mbit/s, TLS 1.3, over 20 to 24 s after the ramp.
Other jobs kept the 32 cores busy throughout (load average 30 to 56).

| Servers | Cores | CPU-seconds for each played Gbit | Memory | Stalled viewers |
|---|---|---|---|---|
| Two gateways, shaped links, with reports (`direct_cpu_benchmark.json`) | 0.416, 0.426, 0.417 | 0.067 to 0.069 | 108 MiB | 0, 0, 0 |
| Eight nginx ports on loopback, first version | 0.545, 0.556, 0.495 | 0.080 to 0.090 | 153 MiB | 0, 0, 0 |
| The same, alternately, without stored header fields and with one allocation for a run's samples | 0.432, 0.551, 0.498 | 0.070 to 0.089 | 146 MiB | 0, 6, 0 |

nginx ran on three cores that other jobs also used. The history of the run with 6 stalls was overwritten, so their cause is unknown. Under `perf`,
the two versions used 0.63 and 0.61 cores, and 16 viewers of the second stalled while another scenario's gateway occupied one of nginx's cores. With 400 players
on gateways, the cost was 0.11.

| Share of the profile, 400 players on gateways | |
|---|---|
| The kernel's copy from sockets | 16% |
| The rest of the kernel: requests, acknowledgements, and waking the servers | 33% |
| AES-GCM | 17% |
| CRC-64 | 4% |
| Handshakes | 3% |
| The C library, mostly allocation | 7% |
| Resolving URLs | 2.5% |
| The program itself, where no function has 1% | 15% |

The worst cost that the program controls was allocation, at 5.9% in the first profile. The change above lowered it to 4.6%, which is
less than the noise between runs. All players of a process read into one 256 KiB buffer from the start, so no version stored segments.
The checker needs about 1.3 s for the 45 s of those 1,500 players.

## What went with `tools/hls_load`

Its greedy viewers, which download a title in a loop, have no replacement in scenarios. Its last result, on 0.3.0: 2,000 viewers
behind nginx did not stall through a node's and a gateway's death, also when a tenth were greedy; the gateways used 1.2 to 1.4 cores, and nginx 1.5
to 1.6. `packaging/nginx.conf` is now tested in `tests/integration/load`.
