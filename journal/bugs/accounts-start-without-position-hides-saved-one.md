# A player without reports reset "continue watching" to 0

**Found by** an independent test of the manual, by a model.

**How it showed.** A customer stopped at 41 s, and opened the title on a television. One request for the master playlist made the account's positions list the new stream at 0 s.

**Cause.** The list took the latest used stream of each title, whether or not it had a position.

**Fix.** A stream that started at 0 and has had no report or estimate ranks below every used stream that has a position. A reported 0 is a position.
The first attempt also demoted a stale copy, whose group may have reports that it lacks; an existing test caught that.
It demoted a start through `POST .../playbacks` too, until its first report. That is a reporting player's request to start from the beginning, and another test and the recorder's checker expect it to be listed at once,
so the gateway marks it with `has_start_position`.

**Tests.** `RightsTest.AStreamWithoutAPositionDoesNotHideASavedOne` and `test_a_player_without_reports_keeps_the_saved_position`.
