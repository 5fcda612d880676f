# M24: A sign language or other alternate video becomes a bitrate of the main film

**Found by.** An independent model-run test of media.

**How it showed.** The gateway listed it as a variant.

**Cause.** Only trick play was excluded.

**Fix.** A video adaptation set with another role or viewpoint than the main one is left out with a warning. The role
`alternate` with another codec stays a rendition.

**Cost.** A title that was saved with such a rendition needs `--replace`, and a second ingest says so.

**Tests.** `tests/reproductions/media/alternate_video_becomes_rendition.py`, which fails on 0.2.0 and now passes with
its control.
