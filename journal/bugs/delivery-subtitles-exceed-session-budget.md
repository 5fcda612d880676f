# players-2: A title with over 4 MB of subtitles does not start

**Found by** an independent model-run test of players, as a regression from the limit on reconnect loops: 503 after 25 s with six renditions, or at a change of quality.

**Cause.** A session's budget for descriptions was 4 MB in all, but a gateway loads every rendition through few sessions, and each may have 16 MiB of cues.

**Fix.** Each rendition has its own budget, which covers a description of any length and one repetition.

**Cost.** A loop gets its 100 kB/s for each rendition of its ticket.

**Tests.** `subtitle_size_exceeds_session_budget.py` and `SessionBudgetsTest.CoversEachRenditionsLongestDescriptionTwice`.
