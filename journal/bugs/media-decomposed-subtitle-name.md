# M27: A subtitle file whose name is in another normalization form is omitted silently

**Found by.** An independent model-run test of media.

**How it showed.** A subtitle file with a decomposed name beside a film with a composed one was not saved.

**Cause.** Stems were compared as bytes.

**Fix.** They are normalized like title names.

**Cost.** None.

**Tests.** `tests/reproductions/media/decomposed_subtitle_name_is_ignored.py`, which fails on 0.2.0 and now passes with
its control.
