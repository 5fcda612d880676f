# K36: A title's first playbacks reserve too little if its lowest rendition lacks an audio track

**Found by.** The project's review of its gateway.

**How it showed.** They reserved the lowest rendition for their audio, and read it from the second highest.

**Cause.** A gateway learns the tracks only from the nodes, after the admission.

**Fix.** If the tracks show that, the gateway resumes the stream with the right rate before it answers. The head-end
reserves anew for a resume that needs the higher rate, and may then grant fewer renditions.

**Failed attempts and rejected options.** A resume alone kept the old reservation. A second admission could have counted
twice toward `max_streams`.

**Cost.** Such a first start takes one more lookup and resume.

**Tests.** `test_audio_that_only_a_middle_rendition_has_is_reserved` now checks the first playback, and fails before the
fix.
