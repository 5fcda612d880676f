# K7: Ingest exits 0, but the media differs from the source

**Found by.** The project's own sweeps of media files, and an independent model-run test of the known issues.

**How it showed.** A NUT file cut inside an audio frame was saved. Frames that an edit list hides were shown. AAC in
MPEG-TS played wrongly after a change of format. Matroska frames with negative times were compressed. `play --from` was
undecodable with absolute data offsets.

**Cause.** libavformat shortens a cut NUT frame, and gives no times to negative Matroska blocks. `FrameQueue` kept every
hidden frame. One MP4 track has one AAC configuration. The offsets counted from the start of the file.

**Fix.** The last NUT frame is read again with bytes after it. Hidden frames are dropped unless later ones need them;
those are presented within an instant, with a warning, because fragmented MP4 cannot hide them. AAC that changes its
format is refused in MPEG-TS as in the other containers. Frames without times precede the first that has one. `play`
rebases the offsets.

[The AAC change](media-aac-channel-change.md) and [the hidden frames](media-hidden-frames-at-cuts.md) have later fixes.

**Cost.** The output of `play --from` differs from such an MP4 source in its offset fields.

**Tests.** The five scripts for K7 in `tests/reproductions/known`, which fail on 0.2.0 and now pass with their controls.
