# An edit list's cut in H.264 with open GOPs gives wrong pictures

**Found by.** An independent model-run test of the media fixes.

**How it showed.** FFmpeg decoded 60 of 300 served pictures wrongly, from each cut to the next keyframe. The first fix
of hidden frames caused this.

**Cause.** All hidden frames before a keyframe were dropped. A keyframe that is no IDR picture then followed another
part of the film, whose references and picture order the decoder kept.

**Fix.** Before such a keyframe, up to 600 hidden frames stay, so the decoder gets what libavformat gives it from the
source.

**Failed attempts and rejected options.** Keeping only the previous GOP changed nothing.

**Cost.** About two more hidden GOPs at such a cut. H.264 does not define such a splice, so a decoder that fails on the
source fails on the title too.

**Tests.** `segments/open_gop_cut_corrupts_pictures.py` fails before the fix.
