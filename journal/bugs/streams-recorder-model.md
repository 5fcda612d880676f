# Issue B: The history recorder reports violations of two rules that other fixes contradict

**Found by** running the recorder's original model on the fixes of K19 and W4. On seed 301 it reports 43 violations, and
the corrected model none.

| Its rules | Count | The contradiction |
|---|---|---|
| "no unrequested revocation", "current playback is accepted" | 17 | Link A starts a stream, link B resumes it, B is revoked, and the playback asks for a segment. The model knows only a stream's first link, and forbids status 403. `known/revoked_url_keeps_resumed_stream.py` sends the same requests and requires 403 |
| "play of absent title", "playback of absent title" | 26 | A title is deleted, another film is saved under its name, and the old stream is resumed. The model forbids 404 while the name exists, and requires the old position after a 200. W4 is that very position in the other film. Only a new stream at 0 s would satisfy both, and that answers a resume with a film that the viewer never chose |

No product satisfies the first row, so the model was corrected, in `tests/reproductions/history_recorder.py`:

- Revoking the link that last resumed a stream *must* now revoke it. After a resume without a response, it may.
- A 404 that says the title "is now another one" is accepted only if that title may have been absent at some time since
  the stream began.
- A new rule requires that a stream which had stopped before its title's deletion does not resume.

Its clients, faults, limits and other rules are unchanged.

**Runs** of 300 s with all faults:

| Seeds | Code | Violations |
|---|---|---|
| 301, 303 to 305, 307, 308, 311 to 315 | Earlier commits | None |
| 306 | An earlier commit | One, a bug: [streams-list-without-owner-is-stale.md](streams-list-without-owner-is-stale.md) |
| 321 to 325 | After the last change to streams and positions | None |

Seed 302, with groups of three and only faults of etcd, head-ends, old disks, partitions and power, had none. Seeds 321 and
322 had been started once before, and were stopped within a minute for another change.

**Cost.** None for users: only the recorder changed.
