# clients-12: the page takes its own resume for another device's, and stops the film

**Found by** an independent model-run test of the clients.

**Symptom.** After a long pause and a replacement of the title, the page shows "It was resumed in another tab".

**Cause.** The page went on reporting to the old playback while it resumed the stream, and took that report's 403 as final.

**Fix.** A report's 403 counts only for the current playback, outside a recovery. The recovery's own request still gets a
real 403.

**Cost.** None.

**Tests.** `tests/reproductions/clients/page_supersedes_itself.py`.
