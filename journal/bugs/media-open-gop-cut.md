# An edit list's cut in open GOPs gives wrong pictures

**Found by.** An independent model-run test of the media fixes, and then a sweep of random cuts.

**How it showed.** FFmpeg decoded 60 of 300 served H.264 pictures wrongly, from each cut to the next keyframe. After a first
repair, 4 of 30 files still lacked 1 to 10 pictures. A wider sweep found HEVC files that lacked over 20.

**Causes.** All hidden frames before a keyframe were dropped, although its leading frames refer to them, in any codec. And a
keyframe that is no IDR picture followed another part of the film, whose references and picture order the decoder kept.

**Fix.** `CutFilter` keeps the previous GOP if a leading frame is shown. At a splice, an HEVC keyframe becomes a broken link
access picture, as that standard provides. H.264 has none, so `EditPreRollReader` adds the 32 or more frames that precede the
keyframe in the file. They replace every reference, and take the loss if the picture order seems to go back.

**Failed attempts and rejected options.** The first repair gave the decoder the same packets as libavformat does from the
source. Those are the frames after the earlier edit, which do not help, and the source only decoded better by chance. Rewriting the
keyframe as an IDR picture would change every later slice header.

**Cost.** An H.264 cut in open GOPs has one or two more hidden GOPs than one in closed GOPs. A DASH period that starts with
an open GOP has no earlier frames to add.

**Limit of a player.** Chromium's strict decoder stops at any start on a recovery point of H.264 with B-frame pyramids, because the next
frame releases a reference that it lacks. It does so at the cut in the source file, and after a seek in the uncut title, also in FFmpeg's HLS package of it on a file
server (`known/chromium_cannot_seek_in_open_gops.py`, expected to fail, and its `--file-server`). Without
pyramids, it played all cuts and seeks.

**Tests.** `test_cuts_in_open_gops_keep_every_shown_picture` and `segments/open_gop_cut_corrupts_pictures.py` fail before
their fixes.
