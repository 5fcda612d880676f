# In a title with long GOPs, the page loses seeks, pauses and positions

**Found by.** An independent test of the pages, by a model.

| How it showed | Cause | Test in `tests/browser/test_long_gops.py` |
|---|---|---|
| In HLS, a seek back from the last seconds jumped to the end | The page emptied the buffer of a stream that had ended | `test_seek_back_from_the_end` |
| A second seek, 1.3 s after the first, was ignored | The hidden playback from the keyframe kept its target | `test_latest_seek_wins` |
| A drag of the browser's bar ended where it had rested | A timer restarted the library during the drag | `test_drag_of_the_browsers_bar_may_rest_in_a_long_gop` |
| The player vanished for 2 to 5 s, and a click was lost | The hidden playback | `test_player_stays_usable_during_a_seek` |

**Fix.** All that code is gone. The loader [makes each segment decodable](../long-gop-pre-roll.md), so a seek is the element's own.

One test imitated a skip of dash.js, which the page then had to undo. dash.js no longer has a reason to skip, so the test now withholds the audio, which used to cause that skip.
