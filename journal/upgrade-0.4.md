# The upgrade from 0.3.0, and the release's other checks

**The upgrade,** at `8551ea2f` and again at `34dde5d2`. The programs of 0.3.0 made a local cluster of three groups with TLS. It had 15 titles (ten public samples, four ladders with subtitles, a replaced and a deleted title, and a preparation), 44 streams of 24 accounts,
and revocations of three accounts, four URLs and three streams. `cluster down` and the new `cluster up` stood for the guide's four steps.

| Check | Result in both runs |
|---|---|
| 195 values: each title's ids, hashes and export, each account's positions, each stream's state, each URL's status | All equal after the upgrade, and again after a wipe of etcd |
| The first list of an account | 4 and 5 s after the start |
| 40 playback URLs of 0.3.0 | The 27 open ones serve segments, and the 13 revoked ones get 403 |
| Resumes through the old URLs | All 27 are within one unit. None of the 13 revoked ones resumes |
| `verify`; `titles convert --all` | Passes; keeps every position |

Not run: the steps that change users' own programs and Prometheus, and an upgrade under systemd.

**The package,** at `5541834f`. `scripts/demo --exit` and `scripts/package` passed in a fresh clone. Both packages were installed with `dpkg` in a mount namespace that hid the checkout. From there, a cluster with TLS saved a film of 90 s with thumbnails, and played it to the CLI and to
FFmpeg through a node's death. The CLI's output equalled the export without a stall, FFmpeg got all 2,250 frames, the report had both viewings, and the example built against the library.
