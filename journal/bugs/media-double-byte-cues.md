# M7: Shift_JIS and Big5 cues lose text

**Found by.** An independent model-run test of media.

**How it showed.** Characters whose second byte is a brace vanished with the text between them.

**Cause.** Markup was parsed before the encoding was converted. Backslashes and, in MicroDVD, vertical bars had the same
effect.

**Fix.** `ConvertLegacyTexts` converts the lines of a file, or the packets of an embedded track, before any parser sees
them. It also recognizes ISO-2022-JP, chooses among the encodings of Japanese and Chinese by content, and converts a
double-byte line that is valid UTF-8 by chance.

**Cost.** The warning no longer counts the converted cues.

**Tests.** `tests/reproductions/media/double_byte_cues_lose_text.py`, which fails on 0.2.0 and now passes with its
control; `test_double_byte_characters_are_never_markup`.
