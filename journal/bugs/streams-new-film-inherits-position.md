# W4: A new film inherits the position of a deleted one with the same name

**Found by** an independent model-run test of the player page.

**Symptom.** It started at 1:30.

**Cause.** Nothing told a replacement from a deletion followed by a new ingest.

**Fix.** A version names the `first_version` of its chain of replacements. Streams of earlier versions leave the list of
positions, and their resume gets 404, on which the page starts anew.

**Cost.** A field in the catalog and its markers. Films that 0.2.0 saved have none.

**Test.** `AccountTest.ANewFilmUnderADeletedNameInheritsNoPosition` passed with the fix. The page was not run.
