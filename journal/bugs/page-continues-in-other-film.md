# players-5: An open page continues at its old position in a new film of the same name

**Found by.** An independent model-run test of players.

**How it showed.** After a long pause and a deletion, the new film got the old position. After a shorter replacement,
HLS began again at 0.

**Cause.** A recovery kept the element's position although the gateway had given it another stream. hls.js starts at 0
if its start is not before the end.

**Fix.** With another stream, the page takes that stream's position. It starts at most 0.5 s before the end, which the
gateway now returns as `duration_s`.

**Failed attempts and rejected options.** Restarting the load of hls.js once it knows the duration still began at 0.

**Cost.** One more field in a response.

**Tests.** `players/open_page_continues_in_new_film.py`, also with `--shorter`.
