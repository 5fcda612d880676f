# Parts of a title passed its window and its height limit

**Found by** an independent test of the guides on local clusters.

| Symptom | Cause | Fix |
|---|---|---|
| A gateway sent an embargoed title's poster, listed its name and duration, and answered `HEAD` for its playlist with 200 | Only admissions checked the window, and those routes have none | The check of a signed URL, which each of them already made, also checks its title's window. Gateways list with `available=true` |
| A URL with a `max_height` of 180 listed and served I-frames of 268 lines. A package's tiles can have any size | The catalog had a height only for video | Tiles and I-frames have one too, so the ticket's mask omits them |
| The page said that the provider had revoked the access, and asked for a new link | It took every other 403 for that | It names the window's bound |
| A backend got 403 for a title's window, so it could not say when a title opens | The route needed the role `ingest` | Any role reads it |

The listing filters before it takes a page. Otherwise `next_after` would name a closed title.

**The window of an unsaved name was lost with etcd,** since no replica had markers that could hold it, and the title was then published open.
The stamp now has a `PENDING_WINDOW` entry for it, which a quorum of the witnesses stores before the command succeeds. Each edit of a named title,
and so each ingest, first applies that entry.

Stamps merge by union, so a removed entry would return from any node. A head-end therefore removes entries by raising one watermark to the
catalog's last *confirmed* sequence number, and renumbers in the same transaction the entries that must stay. An acknowledged entry that a rolled-back
catalog lacks is later than every confirmed state of that catalog, so its watermark cannot remove it. An entry is obsolete once a write quorum has
markers with its command, or if it has no bounds and its name was never saved. At most 256 are pending, which is under 15 KB of stamp with names of 20 bytes.

| Option | Why not |
|---|---|
| `PREPARATION_REQUEST` with a name | It has a field for only one bound, and nothing would remove these entries |
| A tombstone for each name | Each embargo would enlarge every node's stamp permanently |
| A node takes the entries of the newer stamp instead of the union | A new epoch lacks entries until it has read the nodes, and would erase them first |
| A watermark at the catalog's present sequence number | A restored snapshot reuses numbers, so it could remove an acknowledged entry |

**No fault found.** Playlists, previews and chapters were refused at once. Windows held through a replacement, a conversion, a drain, a deletion,
a wipe of etcd and an old snapshot; height limits through restarts, resumes and replacements. Known play times of 8 to 60 s matched within 1 s through the
deaths of a gateway, a node, a head-end and all servers, a wipe of etcd, a group's removal and a restored backup. The 1 s was a resume, which starts at its unit.

**Tests.** In `test_rights.py`: `test_a_gateway_shows_nothing_of_a_closed_title`, `test_a_height_limit_holds_on_every_path`,
`test_the_window_of_an_unsaved_title_survives_a_loss_of_etcd` and `test_an_ingest_frees_one_of_the_limited_pending_windows`. The merges: `PendingWindowsTest`. In the browser: `test_names_the_window_of_a_closed_title`.
