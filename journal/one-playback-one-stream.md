# One playback is one stream

## The problem

The first gateway ([gateway.md](gateway.md)) admitted a stream for each rendition, and held each request until a clock at 1.05
times real time released it. On an idle cluster, a drag of the seek bar froze the film, because 25 aborted requests for
consecutive segments looked like a player 50 s ahead. Playback at 1.5x stalled every 8 s. Audio seven segments from the video got
503, because one session has one position. A change of quality needed a head-end and capacity, and escaped a revocation.

The options below were compared by reasoning, and only the chosen one was built, unless figures are given.

## Several renditions

| Option | Verdict |
|---|---|
| Keep a stream for each rendition, all admitted at the start | Reserves the sum of the ladder, about twice its top, and leaves several positions and revocations |
| One session that switches replica at a seek | Saves eight handshakes for each switch, but cannot read audio and video from two places, and changes the state machines of both viewer and node |
| One ticket for all renditions, and up to four ordinary sessions | Chosen. A session still serves one replica, so failover and scheduling do not know about renditions |

Sessions would overwrite each other's positions, so the one that writes first claims a higher generation.

Rebalancing and copies move single renditions, so a ladder can lie in several groups.

| Option | Verdict |
|---|---|
| List only the renditions of one group | A stored title would silently lose its low renditions |
| Hidden child streams | Needs new ids, and a parent that remembers them |
| The same record in each group | Chosen. A record whose ticket names another group already was a pointer; it can now hold a reservation too. One idempotent operation admits, renews, releases and revokes there |

A group that refuses is left out of the signed ticket. A renewal never lowers the top rendition, because the player has its playlist already.

Units hold all tracks, and playlists list the lowest rendition's audio. If the encodes' audio differs, a player needs two
renditions at once. Only the gateway can tell, and only after an admission, so it reserves both until it has compared them.

## Beyond real time

| Option | Verdict |
|---|---|
| Report a playhead that runs ahead | No change of protocol, but a buffer fill would look as urgent as other viewers' next units, and would trigger hedged requests |
| Read through the export path | It has no guarantee, no prefix XOR and no ticket |
| `Schedule.prefetch_end_unit` | Chosen. Nodes know what is excess, and a prefetched unit becomes reserved work when its ordinary release time comes |

The clock then skips what was prefetched. Otherwise a player with a 30 s buffer would depend on spare capacity for the whole film.
The gateway's link needs the same division, since nodes do not see it: playbacks take turns on what reservations leave of 90% of it.

## Takeover

A takeover was a resume, so any old tab could take a stream back and store its old position. A playback's URL now has the epoch of its
first ticket, and a takeover is a renewal that raises the epoch without starting a new viewer. A gateway renews only while
its player waits, or two gateways would take turns for ever. That rule had a flaw, found by reading: the evicted gateway kept
reconnecting with its fenced ticket until its idle timeout. It now looks the stream up, which reserves nothing, and disconnects.

A link's expiry used to end its playbacks. Letting a playback live as long as its reservation would still end a film after a long
pause, so its URL has its own expiry.

## Measurements

All are single runs on a shared 32-core host.

**Dropping aborted requests was not enough.** I expected it to be. But on links of 50 Mbit/s, a unit takes longer than the 60 ms
between two steps of a drag, so each step started units that nobody read and spent the stream's budget at the nodes.

| Four Shaka players, 12 drags each, idle group | Wait after a drag |
|---|---|
| Every request seeks at once | 0.6 s at first; all four exceeded 8 s by their sixth drag |
| No seek for 150 ms after an abort | 0.3 to 0.8 s in all 48 |

On a fast cluster a request is answered before its abort, and the delay never applies.

**A full group.** `tools.players --parts faults` has eight players seek together on a full group with 50 Mbit/s links, a dead node and no
head-end. None of the 66 other viewers stalled in any run. Each row adds to the one above; the third has two changes, which were not
measured apart.

| Version | Stalls at normal speed | Longest wait of the four browser players |
|---|---|---|
| A seek is answered with one more unit buffered | Shaka: a freeze with DASH, 0.8 s with HLS. GStreamer's HLS aborted on its own assertion in a drag | Frozen |
| The delay after an abort | Shaka: 0.3 and 0.5 s, just after a seek | 0.9 s |
| Two more units buffered; the prefetch window grows from 2 to 8 units | None | 4.1 s |
| Nodes queue excess work fairly | None | 2.8 s |

The second buffered unit is a trade: a longer wait on a full group for no stall. Shaka probably needs it because it starts to fetch
before its target. At 2x speed, five of the players stalled for 1.9 to 3.5 s in the second row, and three for at most 1.6 s in the last.
GStreamer waits up to 17 s after a seek on this group.

**Load.** `tools.hls_load` kills a node and then one of two gateways.

| Viewers | Stalls | Least slack | Gateway cores while healthy | Peak RSS, MiB |
|---|---|---|---|---|
| 2,000 | 0 | 3.4 s | 1.2 | 3,521 |
| 2,000, of whom 200 greedy ones took 56% of the bytes | 0 | 3.3 s | 2.3 | 3,580 |
| 640 offered to one group with 400 Mbit/s links, a tenth greedy; 418 admitted | 0 | 2.0 s | 0.9 | 1,044 |

## Left open

- Each of a playback's four sessions has its own clock, so a player that reads four positions takes four times its share of the gateway's
  link before it is limited. The nodes do count them together.
- A title whose lowest rendition lacks an audio track reserves its two highest renditions, but only after a gateway thread has compared
  the tracks. Its first playbacks there reserve too little. Assuming the worst until then would overprice most plays of the long tail.
