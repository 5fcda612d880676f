# The default audio language changes in HLS

**Found by.** An independent model-run test of the fix of K8.

**How it showed.** A film whose default track was French AC-3 started in English if it also had English and French AAC.

**Cause.** All groups took their flags from the AAC tracks.

**Fix.** The default is the member with the language and roles of the title's default track.

**Cost.** None.

**Tests.** `segments/default_audio_language_changes.py` fails before the fix.
