# In DASH, another audio track is heard only after 12 to 18 s

**Found by.** An independent test of the pages, by a model.

**How it showed.** In a film with GOPs of 30 s, the previous language continued long after the choice.

**Cause.** The page lets the buffered audio play on, so that the film is not interrupted. Segments of 12 s make that buffer long.

**Fix.** If over 6.5 s are buffered, dash.js replaces the buffered audio, which interrupts the film for one request.

**Test.** `test_chosen_audio_track_replaces_a_long_buffer`.
