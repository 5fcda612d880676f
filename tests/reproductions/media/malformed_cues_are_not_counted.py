"""Cues with common timing defects are dropped or merged into the previous cue, without the documented count.

Each file has the cues One, Two and Three. The second has a defect.
Expected: for each file, three cues with those texts, or a warning.
--control: no cue has a defect.
"""
import re
import shutil

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

SUBRIP = "".join(
    f"{index}\n00:00:0{index},000 --> 00:00:0{index},900\n{text}\n\n"
    for index, text in enumerate(("One", "Two", "Three"), 1)
)
UNNUMBERED_SUBRIP = re.sub(r"(?m)^\d\n", "", SUBRIP)
ASS = "[Script Info]\nScriptType: v4.00+\n\n[Events]\n"
ASS += "Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n"
ASS += "".join(
    f"Dialogue: 0,0:00:0{index}.00,0:00:0{index}.90,Default,,0,0,0,,{text}\n"
    for index, text in enumerate(("One", "Two", "Three"), 1)
)
DEFECTS = {  # The file's text, the part to replace, and its replacement.
    "no-milliseconds.srt": (SUBRIP, "00:00:02,000 --> 00:00:02,900", "00:00:02 --> 00:00:03"),
    "no-hours.srt": (SUBRIP, "00:00:02,000 --> 00:00:02,900", "00:02,000 --> 00:02,900"),
    "short-arrow.srt": (SUBRIP, "02,000 -->", "02,000 ->"),
    "empty-line-before-text.srt": (UNNUMBERED_SUBRIP, "Two", "\nTwo"),
    "no-centiseconds.ass": (ASS, "0:00:02.00", "0:00:02"),
}
wrong_cues = {}
with create_cluster() as cluster:
    source = encode_noise(cluster, "films/source.mp4", 4)
    for file_name, (text, original, replacement) in DEFECTS.items():
        path = source.with_name(file_name)
        path.write_text(text if IS_CONTROL else text.replace(original, replacement))
        is_saved, output = cluster.attempt_ingest(shutil.copy(source, path.with_suffix(".mp4")))
        if is_saved and "warning" not in output:
            texts = [cue_text for _, cue_text in HlsTitle(cluster, path.stem).list_cues()]
            if texts != ["One", "Two", "Three"]:
                wrong_cues[file_name] = texts
exit_with_result(not wrong_cues, "3 cues or a warning for each file", f"wrong_cues={wrong_cues}")
