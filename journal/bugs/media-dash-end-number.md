# L30: A complete DASH package with endNumber is refused as incomplete

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** Ingest asked for a segment after the last.

**Cause.** `AddTemplateSegments` ignored the attribute.

**Fix.** The list ends at that number.

**Cost.** None.

**Tests.** `tests/reproductions/leads/dash_end_number_is_ignored.py`, which fails on 0.2.0 and now passes with its
control.
