# The upgrade from 0.2.0

An independent model-run test made a used cluster with the programs of 0.2.0, and upgraded it by the changelog's steps. It compared 412 values of 18 titles, 164 streams
and 63 links after the upgrade, after the restore of an etcd snapshot of 0.2.0, and after a wipe of etcd. All were equal on baf9b94. A second test repeated that on 378dad4, with and
without `etcd.password`. Resumes, playback URLs and titles restored from the backups of 0.2.0 matched too. An upgrade during a drain, a key rotation and a maintenance period also passed.

The text had four faults, which are corrected. Two steps needed the new programs before their installation, one named a file that the package lacked, and it said that the old CLI
was refused, although its commands that use only HTTP still work.

Not run: steps 2, 4, 5, 10 and 11, which change the users' own configuration and programs.

## Everything that 0.3.0 changed

### Fixed

**Lost titles**

- A group is `full` only when its data is verified. Inherited files are scrubbed, known damage survives a restart, missing and
  truncated files are found, and a failed write never completes a rebuild. Maintenance is refused meanwhile, and is
  granted only on new reports of the group's nodes.
- A slot's holder reads lost pieces from its former holders, so a returning node no longer evicts the spare with the newer titles.
- `verify` and the scrub read the device instead of the page cache, and `verify` reports a rendition without a replica.
- A repairing or concurrent `ingest` keeps subtitles. A lost publish response no longer undoes a later replacement or deletion, a
  replaced version stays until its successor is readable, and version numbers survive a group's removal and a loss of etcd.
- `groups abandon` is refused for a group that a head-end, another node or the operator's machine can still read, and with
  `--accept-data-loss=false`.
- A move erases no replica until its copy is verified. A title without any intact manifest is listed as damaged.
- Ingest refuses empty or truncated segments, zeroed ranges and encrypted containers or streams, which it saved with holes or as ciphertext.
- Nodes that return with the files of a group that was abandoned while they were unreachable are `orphaned` and keep those files.

**Positions, revocations and accounts**

- A delayed report, a deposed owner, a repeated `idempotency_key` or a group's removal no longer undoes an acknowledged position.
  Short forward seeks are durable. The page keeps its position when a key is pressed or the screen is tapped during a start.
- A revocation holds after a power loss, for long histories, for starts in progress, for resumed streams, in later groups and under
  clock skew. Those that 0.2.0 acknowledged without effect take effect at the upgrade. A revoked link lists no titles.
  `GET /v1/accounts/{account}/revocation-time` makes an account's revocation safe to repeat.
- `max_streams` follows the order of starts and the limit of the latest. Reloads, the next episode, mpv's second request and paused
  head-ends no longer revoke the wrong viewer.
- After a power loss with one node dead, a group resumes all streams. In groups of three and four, a dead node and an old disk no
  longer undo a seek. A clock that is ahead deletes no position or revocation. A catch-up restores positions that a missing file
  held, or that `groups remove` imported. A stream whose later group was abandoned gets 404 instead of an old position.
- A player without reports keeps its reservation for 30 min. A full group accepts a late `stopped` report, and an account's
  `streams` lists no stopped stream during a change of owner. In a GOP of over 12 s,
  the page resumes at the position instead of the next keyframe. A player that reports every 2 s resumes at most one unit back.
- A head-end that was paused while etcd was restored from a snapshot no longer uses the old catalog.
- Revoked URLs stay revoked after the only group is abandoned.
- A film that is saved under a deleted film's name inherits no positions.
- `max_streams` revokes a standard player's finished playback before another viewer. A delayed resume, keyed admission, renewal or
  takeover no longer restarts a stopped stream and revokes another.
- A second viewer of one grant keeps its positions. A repeated `idempotency_key` ends no pause, and finds its stream after an abandonment.
- `nodes replace --force` refuses a healthy node that may have the last copy of a position or revocation.
- Account lists keep positions while the nodes' clocks are ahead.

**Crashes and outages**

- No HTTP request terminates a daemon. TLS key updates, unread responses and idle connections cost a bounded amount.
- Abandoning a group no longer crashes the head-ends or prevents new groups; the upgrade heals a cluster in that state.
- A group with 30 days of positions recovers from a change of owner. One group's outage no longer stops others.
- Nodes restart, and links start playbacks, while etcd is down. If a group's owner fails then, another running head-end serves its
  streams after 4 to 7 s. Clients leave a head-end that cannot reach etcd, or that has missed a key rotation.
- Mirror layers and extra copies yield disk space to titles, and a drain omits the layers that do not fit. `groups drain --wait` exits 1
  and names the obstacle if nothing can move for 30 s.
- A playback continues while the group of an unused rendition is down, or after its title's deletion on another gateway.
- A prepared title keeps its layers while a rendition is damaged, and `titles prepare` exits if a disk is too full.
- An ingest over a slow link no longer times out. Anonymous connections no longer delay new viewers.
- Drains, rebalances, rebuilds, ingests, exports and `verify` no longer wait forever beside a dead, cut-off or slow node.
- Corrupt MP4 headers no longer make ingest take gigabytes or many seconds.

**Playback**

- Viewers no longer stall after a short first unit, behind a slow sector, with 3 s GOPs or long frames, or at a failure after a node's
  move or a key rotation. `play --resume` skips nothing after a blocked pipe.
- Viewers of one title that unpause, seek or resume together are spaced, and a burst of resumes is paced to the nodes' CPU time.
  That includes players of a gateway, and the seeks and resumes of the library of 0.2.0.
  Tight downlinks no longer stall behind a shaper or with round trips of 20 to 400 ms, and a start no longer waits for one slow sender.
- Viewers that a double fault has stalled go before new ones, and an unanswered resume moves to the next head-end after 2 s.
- A shortfall of the links stalls fewer viewers, who continue about 4 s after it instead of 10. Two slow nodes no longer take
  turns being excluded, and a group with half of its nodes down admits nobody. A node with short, frequent pauses is replaced, and
  an outage of the viewers' network marks no node faulty. A refused crowd's title is copied before its mirror layers are built.
- Reading several positions at once no longer multiplies a playback's rate, and a title's first playbacks reserve its audio.
- One viewer's reconnections, seeks or false playhead no longer harm others. Uploads and seeks no longer take the capacity of
  failovers and rebuilds. Admission counts bitrate peaks that coincide, and admits no one while a shed viewer is stalled.
- A playback keeps its renditions and its pause through failovers, and a player may pause inside a segment for over 60 s.
- Video, audio and cues stay in sync across periods, discontinuities, splices and renditions, and MPEG-TS plays whatever its PES
  boundaries are. Subtitles keep their text and language. [AAC that changes its format](../docs/media.md#aac-that-changes-its-format)
  plays, corrupt timestamps of MPEG-TS are ignored, and cuts in open GOPs keep every picture. Complete NUT files are no longer refused.
- A second ingest skips what 0.2.0 saved, and warns if the source now gives other labels, times or segments, or is refused.
- After a lapsed pause, a `StreamSession` that seeks and stays paused gets its events, and `Close` ends a reservation that a renewal takes.
  A change of quality needs no head-end after every node has moved.
- The page plays through long still pictures and GOPs, and says so if the browser cannot decode a title.
- The page plays past a gap in the audio and past the end of the audio, and shows all DASH subtitles at double speed.
- Ingest saves `.sbv` subtitles, and names a subtitle file such as `dune_en.srt` that it skips.
- A playback that starts during a drain or rebalance keeps its lower renditions. A viewer renews its ticket after a step of its clock.
- A gateway's crowd no longer stalls the group's other viewers when it changes quality, or starts a title with 4 MiB or more of cues.

**Operation**

- A paused head-end or a restored snapshot no longer undoes a later command for a group, a node or a preparation. API clients can
  number such commands with `POST /v1/commands`. Preparations, rebalances, retirements and mount points survive a loss of etcd, and
  listings omit no title after the restore of a snapshot.
- A preparation, release or rebalance is acknowledged only once it would survive a loss of etcd. Nodes that a lost `groups add`
  has claimed become spares again. `nodes replace --force` can use the node's own new disk, and `verify` passes as soon as an
  ingest has repaired a title.
- `groups remove` waits while positions are copied, and a repeated `nodes replace` succeeds. Clock skew ends no maintenance period.
- A node with an expired certificate or a clock that rejects tickets counts as suspected. A key rotation replaces etcd's default password.
- Spares are chosen by free space, speed and failure domain. Copied disks and duplicate names take no slot.
- `status`, the gauges and the alerts show dead nodes, lost renditions, stalled viewers, unusable spares and outages of etcd. A
  stream has its `stream_ended` record also if its gateway stops or its group changes owner.
- An expired certificate never replaces a valid one. A removed key loses its rights at once, and a removed authority for every new
  connection.
- `https://` works on a head-end's own machine again. Key and certificate commands overwrite nothing.
- A running node or head-end keeps its certificate if the new one lacks its advertised host, or is from an authority that is not
  in its `ca_file`.
- A burst of starts no longer costs playbacks their higher renditions.
- A drain or its cancellation survives a loss of etcd also if the group was down. A rebalance does not repeat a copy that a full
  disk has refused.

### Costs of the fixes

- [At capacity](capacity-after-fixes.md), the cluster carries as many viewers as 0.2.0. Starts wait 0.23 s instead of 0.15
  s at the 99th percentile.
- Groups of five or more store a position on four nodes instead of three, and a seek waits for all four.
- A node that returns to its slot, or finds repeated damage, reads its whole share before its group is `full`.
- A title is refused if a node needs over 1.5 s for its largest unit, or 1 s with units over 2 s. It was 2 s. Links of 300 Mbit/s
  or more are not affected.
- A viewer whose first unit has under 750 kB also waits for its second. An export or ingest fails if its key is removed meanwhile.
- An ingest into a full group uses a fifth of its links. After a shortfall, admissions grow by 2% of a group each second for 30 s.
- Some requests now fail with `unavailable` instead of risking a wrong answer: a replacement, deletion or preparation until its group has a
  reachable owner, and new titles on a head-end that starts while three nodes of a group are down. A head-end that starts while half of
  the groups are down answers so for listings and unknown names too.
- A seek, resume or unpause of a popular title takes one more round trip, and the last viewer of a crowd waits: about 15 s for
  half of a group. A group that is short of CPU time refuses new viewers during a burst of resumes, whose last ones start some
  seconds later.
- Pacing costs a fast, lossy path with a round trip of 100 ms or more about 0.4 s of slack.
- A player that leaves without a report holds its capacity for 30 min instead of 10.
- A playing stream can have as little as 1.5 s of slack while others recover from a shortfall. A playback in a crowd holds 12 units in its
  gateway instead of 3.
- Groups of three and four also send each position to their owner, which writes to etcd twice a second and keeps
  [hints](../docs/design/positions.md#groups-of-three-and-four) there, including account names. A seek in them can wait 0.25 s longer. With
  four faults at once, they can [resume at an older position](../docs/design/positions.md#limits) where 0.2.0 gave an error.
- `groups remove` needs every node of a successor group of three or four.
- Two moderately slow nodes of one group get no spare. Video segments have other boundaries around a still picture inside a GOP.
- Expired positions can stay on disk for 30 more days. Position archives have format 4.
- After the loss of every group that had the revocations, all URLs must be signed again.
- A group that is over 75% full drops its idle layers.
- A node that misses `groups remove` copies all positions again.
- Ingest now refuses planar uncompressed video and HLS parts that lack a track. It encodes the AAC frames again whose format
  differs from their track's. In MPEG-TS, over 6 minutes of such stereo frames get a lower bitrate, and over 17 are served as
  before, with a warning.
- A title from 0.2.0 with several renditions and constant-bitrate audio also reserves its lowest rendition until it is replaced.
- `orphaned` nodes become spares only after their `data_directory` is emptied. `groups drain` of a group without a majority takes 1 s, and
  is `unavailable` if no other group can store the command.
- A new authority must be in a server's own `ca_file` before that server reloads a certificate from it.
- `max_streams` can revoke a player without reports that has buffered its title to the end before an older stream.
- The renewal of a lapsed reservation takes three requests. New keys of a title whose first group was abandoned need every group.
- A crowd that starts a title with 4 MiB or more of cues or encoded AAC starts slowly: 30 playbacks of 8 MiB took 16 s on three
  nodes of 1 Gbit/s.
