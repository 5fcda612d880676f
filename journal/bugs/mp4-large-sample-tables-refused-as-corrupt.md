# An MP4 file with large sample tables was refused as corrupt

**Found by** an independent test with real amounts of data, by a model.

**How it showed.** An intact 3-hour film with 16 audio tracks was refused: "the file is corrupt". So was one of 55 hours with one audio track.

**Cause.** The indexer read the whole `moov` box, and took one above 64 MiB for corrupt. It needs no sample table of an unfragmented file, which libavformat reads.
Two other readers had the same limit: the check for encryption answered "clear", and the reader of track names and languages found no track.

**Fix.** `ReadMovieBox` serves all three. Above 64 MiB it walks the box in the file, and leaves out the sample tables. A higher limit would only have moved the refusal,
and cost twice the box's size in memory. Any other box of that size is refused with an error that names the limit.

**Tests.** `Mp4IndexTest`.
