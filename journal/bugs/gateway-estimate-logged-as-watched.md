# Downloads counted as watched time

For a player without reports, the gateway models one that plays whatever it has fetched. mpv fetches minutes ahead, so 3 s of viewing were
logged as `watched_s` 101.8.

No rule can repair the model: a player that has left sends the same requests, none, as one that plays from its buffer. A closed connection
proves nothing either, since players reconnect and proxies pool. So the record separates the two: `watched_s` counts only time between
reports, and is null without any; the model's time is `estimated_watched_s`. A first version marked the whole record as reported after one report,
which turned everything before a lone `stopped` report into a measurement.

Test: `test_downloads_do_not_count_as_watched`.
