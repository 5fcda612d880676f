# Parts of a title passed its window and its height limit

**Found by** an independent test of the guides on local clusters.

| Symptom | Cause | Fix |
|---|---|---|
| A gateway sent an embargoed title's poster, listed its name and duration, and answered `HEAD` for its playlist with 200 | Only admissions checked the window, and those routes have none | The check of a signed URL, which each of them already made, also checks its title's window. Gateways list with `available=true` |
| A URL with a `max_height` of 180 listed and served I-frames of 268 lines. A package's tiles can have any size | The catalog had a height only for video | Tiles and I-frames have one too, so the ticket's mask omits them |
| The page said that the provider had revoked the access, and asked for a new link | It took every other 403 for that | It names the window's bound |
| A backend got 403 for a title's window, so it could not say when a title opens | The route needed the role `ingest` | Any role reads it |

The listing filters before it takes a page. Otherwise `next_after` would name a closed title.

**Not fixed.** The window of a name that is not saved is only in etcd, since it has no replica whose markers could hold it. If etcd is lost before the ingest,
the title is published without it. A fix needs a new kind of `StampEntry`, which the title's first markers would retire. Reusing `PREPARATION_REQUEST` with a name was rejected: it has a
field for only one bound, and nothing would retire these entries, so each embargo would enlarge every node's stamp.

**No fault found.** Playlists, previews and chapters were refused at once. Windows held through a replacement, a conversion, a drain, a deletion,
a wipe of etcd and an old snapshot; height limits through restarts, resumes and replacements. Known play times of 8 to 60 s matched within 1 s through the
deaths of a gateway, a node, a head-end and all servers, a wipe of etcd, a group's removal and a restored backup. The 1 s was a resume, which starts at its unit.

**Tests.** In `test_rights.py`: `test_a_gateway_shows_nothing_of_a_closed_title`, `test_a_height_limit_holds_on_every_path` and the expected failure
`test_the_window_of_an_unsaved_title_survives_a_loss_of_etcd`. In the browser: `test_names_the_window_of_a_closed_title`.
