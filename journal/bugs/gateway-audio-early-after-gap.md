# After a gap in the audio, a browser plays all later audio early

**Found by.** An independent model-run test of media, as a lead that was then tried in Chromium.

**How it showed.** After 1.3 s of lost audio in MPEG-TS or Matroska, a tone due at 9 s played at 7.9 s with hls.js and
Shaka Player.

**Cause.** A gap inside a unit is stored as one long sample. Chromium decodes its one frame and plays the next at once.

**Fix.** The gateway gives that sample its normal duration and starts another track fragment after the gap, as it
already did between units. Players skip the gap and stay in sync. That also corrects stored titles.

**Failed attempts and rejected options.** Silent frames would keep the pictures of the gap, but exist without an encoder
only for some codecs, and are not in the source.

**Cost.** Browser players skip the pictures of a gap, as from a file server. A gap of up to 0.1 s, or in encrypted
audio, stays as it is.

**Tests.** `test_audio_stays_in_sync_after_a_gap` fails before the fix.
