# Upgrading from 0.1.0

## Problem

0.2 changes the wire protocol and the catalog's format. The changelog's upgrade steps had been written with each change, and
never tried together.

## Trial

The programs of `b16da65` stored a local cluster with TLS, two groups and two head-ends. It had a title with two renditions, one
with two replicas and two or three mirror layers, a replaced and a deleted title, a direct and a gateway position, a revoked
stream, a link and a backend token. The programs of 0.2 then opened it.

| Step | Result |
|---|---|
| `--check` of the old configuration files | Accepted |
| Start and `catalog restore` | 1.4 s. The same titles, versions, mirror levels and exported bytes; `verify` repaired nothing |
| Positions and the revocation | Both resumed at their unit, and were listed by account; the revoked stream got 403 |
| The old token, link and playback URL | 200, 200 and 401. After `accounts revoke`, the link got 403 |
| Resuming an old gateway stream | One variant while its old reservation lasted, and both after it |
| An unknown field | 200 before, and 400 with the field's name after |
| `ingest` of a film that now has a subtitle file | A warning that names `--replace`, which adds the track |
| `export --backup`, `delete`, `ingest` | Both renditions came back with the same bytes |
| An old `play`, `export`, `ingest`, node or gateway; a new `play` or `export` with the old cluster | An error that names both protocol versions |
| An old head-end beside a new one | It logs the unknown catalog format, but takes a group and fails the requests that reach it. No title was damaged |
| Starting 0.1.0 again | It cannot read the catalog, and says so |

A rolling upgrade would need both protocols in the viewer and the node, whose failover rules differ. The changelog
therefore has one stop of the whole cluster, which also keeps an old head-end from taking groups.

The trial of the packages found that nothing could build against the installed library: its CMake package and `Depends` lacked ICU,
and the example asked for version 0.1.

## Everything that 0.2.0 changed

### New

**Admission**

- Admission forecasts each node's load to the end of every popular title, under each single failure, and paces the starts
  of a crowd. Nodes keep a reconstructed unit for the viewers that follow.
- CPU time is reserved like links and disks, without a setting. The status has `cpu_mbit`, `limiting_resource` and
  `recent_refusals`, and `stripecast size` takes `--cpu-mbit`. A refusal names the resource that was short.
- `stripecast titles prepare TITLE --viewers N` makes and keeps the copies and mirror layers for a premiere. They also go
  to groups with one faulty slot, and a copy includes the title's lower renditions.

**Delivery**

- A viewer requests only the missing part of a late unit from another node, and keeps its connections. Continuity now
  covers every downlink that carries the title's largest unit in real time and 1.25 times its mean rate.
- The first frame is shown as soon as the following units would survive a failover, and so is the first after a stall.
- When links, disks or CPUs fall short, a group defers its newest streams and the others play on.
- Nodes pace by the bytes that their connections deliver, under any queue discipline. Work beyond a stream's reservation
  gets spare capacity at once, and cannot take other viewers' slack.
- TLS records are encrypted with VAES where the processor has it, sessions resume even across a restart, and connections
  end with `close_notify`. A busy process moves its reads, encryption and handshakes to I/O threads, without a setting.
  Fast links use longer chain slices and several connections to each peer.
- Chains send no padding, and the mirror layers of new replicas cover the shorter part of a segment. The default
  `max_storage_overhead` rises from 1.37 to 1.38.
- `look_ahead` applies only to viewers whose measured path leaves them the margin.
- The viewer library has the events `OnReadyToPlay` and `OnUnitHedged`, and retries with backoff and jitter. A late or
  corrupt unit no longer causes `OnSlotExcluded`.

**HLS and DASH**

- A playback is one stream, with one id, position and revocation for all renditions. It reserves the highest rendition
  that fits. A change of quality or track needs no head-end and is never refused.
- The gateway no longer paces players. Long buffers, faster playback and seek-bar drags use spare capacity, and tracks
  may be fetched in any order.
- A playback outlives its link, and a player that reports no position keeps its reservation for 10 minutes. `HEAD`
  reserves nothing. `max_playbacks_per_url` also counts playbacks that are admitted again.
- Playlists state the video range, Dolby Vision, Dolby Atmos, embedded captions, roles, sampling and pixel shape, and
  group tracks by codec. Codec strings are spelled as registered, such as `Opus` and `fLaC`.
- Gateways accept TLS 1.2, which older televisions need.
- The player page recovers by itself, keeps its messages in view, remembers audio, subtitle and quality choices, and
  lists every title.
- The streams API has `is_adaptive`, `has_separate_audio` and `is_takeover`, and reports a stream's `resume_epoch`.

**Accounts**

- The API and `stripecast accounts` list an account's active streams and its position in each title. They revoke an
  account's streams and links, or one link.
- `max_streams` limits an account's concurrent streams by revoking the oldest ones.

**Ingest and backup**

- `ingest` saves an HLS or DASH package as one title, and subtitle files such as `film.en.srt` with their film. It
  converts cues that are not UTF-8. A subtitle track that alone has its source's default flag is shown by default.
- `export --backup` writes all renditions and subtitles to one file, which `ingest` restores.
- `verify` also compares every replica with the title's SHA-256, so it now transfers the titles.

**Operations**

- Head-ends detect a wiped or restored etcd and restore the catalog from the nodes, without a command. Afterwards, a
  title's next version is not consecutive, such as 1000001. `catalog restore` only waits for the result; its
  `restored_title_count` counts all titles, and `renamed_titles` lists the new names.
- Replacing or deleting a title needs a majority of the nodes of the five lowest groups. Adding or removing a group needs
  a majority of every group. `stripecast groups abandon` removes a group whose disks are lost.
- The dashboard and `/v1/status` show stalled viewers, refusals, gateways, full disks and blocked rebuilds. Unavailable
  and draining groups no longer count as capacity. `stripecast gateways retire` removes a stopped gateway.
- Each ended stream has a `stream_ended` log record. Position reports accept `seeking` and `stalled`, which feed the
  metrics `stalls_total`, `stalled_viewers` and `wait_seconds`, and the alert `StripecastViewersStalling`.
- Daemons reload changed certificates, and export their expiry as `stripecast_certificate_expiry_timestamp_seconds`, with
  the alert `StripecastCertificateExpiring`. An expired certificate fails `/healthz`.
- The package allows the daemons to select BBR, and a daemon warns if it cannot.

**Testing**

- `scripts/run-scenarios` runs many scenario files in parallel, and `scripts/simulate-scenario` runs them at full load in
  the deterministic simulator. The checker fails a run without playback, with a crash or with a wrong read-back.
- `scripts/benchmark` uses TLS and takes `--link-mbit`. `tools.players` compares five standard players with nginx.

### Fixed

**Lost data and wrong answers**

- A wipe or snapshot restore of etcd could erase a replica, undo an acknowledged change, or reuse a version number or
  group index. It also left the files of interrupted ingests and copies behind.
- A drain could erase its source before the copy had commit markers, and a rebuild could complete without a replica
  whose marker it had not received.
- A group that missed a replacement or deletion served the earlier version after a loss of etcd. Both changes now need
  three nodes of each group that has an earlier version.
- An ingest of the source just after a failed `verify` repaired nothing.
- A deleted title could return after disk replacements, and stale nodes could supply each other with old positions.
- A second process on a copy of a node's disk shared its slot. It is now fenced, and exits.
- A node with a read-only, shut-down, hung or unmounted file system counted as healthy. It now has the state
  `disk_failed` and loses its slot, and it never rebuilds onto the parent file system.
- `ingest` and `export` left out files, tracks and cues silently. They now name each one, and `ingest` warns of changes
  of picture size or audio format and refuses MP4, Matroska and AVI files that were joined with `cat`.
- MPEG-TS tracks did not follow changes of the program map, and an AC-3 track lost its last frame.
- Playlists lacked the audio and subtitle tracks that only some renditions have.
- `ingest --replace` broke current viewers' changes of quality and their resumes.
- An old browser tab could overwrite a newer position. A resume now ends the stream's earlier playback URLs with 403.
- An `idempotency_key` named another stream after its title had moved.

**Stalls**

- A premiere stalled its viewers when a node was dead, and a group that ran out of CPU time stalled nearly all of them.
- A chain whose partial result was lost with its connection never failed, so its viewers stalled at that unit.
- With short sessions, the buffers that closes and seeks discard overloaded a full group. Admission now reserves that traffic.
- A player whose gateway died during a pause was refused its unpause after 30 s.
- A group with two faulty slots admitted viewers that it could not serve.
- Every connection waited for DNS, and a black-holed address was never left. Answers are now cached and refreshed in the
  background, and addresses are tried as in RFC 8305.

**Access**

- APIs ignored unknown fields, so a misspelled restriction granted more than was intended.
- A revoked playback continued in another rendition.
- Anonymous clients could exhaust a daemon's memory and descriptors. A request body is now limited to 1 MiB, or 8 KiB
  without a credential, and idle anonymous connections are evicted.
- A URL with `https://` was not encrypted on a loopback address.

**Deployment**

- SIGHUP ended a daemon. It now has no effect.
- etcd's `--client-cert-auth` locked the head-ends out. Issued certificates now have no common name.
- `libstripecast-dev` could not be installed, because its `Depends` field was malformed.
- A token file with a byte order mark, a title's name in the other Unicode normalization, and a film whose name starts
  with three dots were refused or skipped.
