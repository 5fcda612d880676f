# Intact masters that `--encode` refused

Each of these trusted a header to state everything.

| Master | Cause | Fix |
|---|---|---|
| Matroska or MP4 that starts after time 0, or with a cue after the last frame: "truncated" | The declared duration counts both, and the encoded one neither | A shortfall only starts the demuxer's own check, which reads every packet. Subtracting the start time would not cover cues, and FLV states a duration without it |
| PQ, HLG or wide gamut with only some color tags | `zscale` guesses nothing | BT.2020 is assumed for high dynamic range, and the matrix follows the primaries |
| The same with an odd size | `zscale` needs whole chroma samples | A crop of one line, which copies nothing |
