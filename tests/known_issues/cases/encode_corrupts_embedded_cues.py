"""`ingest --encode` shows ASS drawings, comments and escapes as text, and drops SubRip text in angle brackets.

Promise: docs/media.md leaves out ASS drawings and comments, and shows text in angle brackets that is no HTML tag.
Trigger: a Matroska master has an ASS track with a drawing, a comment and a hard space, and a SubRip track with
<Radio>.
Expected: the cues equal those of the same file without --encode. --control: all cues are plain text.
"""

import html

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.media_support import HlsTitle, create_cluster

ASS_HEADER = """[Script Info]
ScriptType: v4.00+
[V4+ Styles]
Format: Name, Fontname, Fontsize
Style: Default,Arial,20
[Events]
Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text
"""


def list_cue_texts(cluster, title):
    served_title = HlsTitle(cluster, title)
    return [html.unescape(text) for track_index in (0, 1) for _, text in served_title.list_cues(track_index)]


ass_texts = [r"{\p1}m 0 0 l 90 0 90 40 0 40{\p0}", "{check this line}Good morning", r"Platform\h9"]
subrip_text = "<Radio> All clear"
if IS_CONTROL:
    ass_texts, subrip_text = ["Good morning", "Platform 9"], "Radio: All clear"
with create_cluster() as cluster:
    events = [
        f"Dialogue: 0,0:00:0{index}.00,0:00:0{index}.90,Default,,0,0,0,,{text}\n"
        for index, text in enumerate(ass_texts, 1)
    ]
    (cluster.directory / "styled.ass").write_text(ASS_HEADER + "".join(events))
    (cluster.directory / "plain.srt").write_text(f"1\n00:00:01,000 --> 00:00:01,900\n{subrip_text}\n")
    path = cluster.encode_test_pattern(
        "film.mkv", 6, "-i styled.ass -i plain.srt -map 0 -map 1 -map 2 -map 3 -c:s copy"
    )
    check_setup(*cluster.attempt_ingest(path, "--title", "remuxed"))
    expected_texts = list_cue_texts(cluster, "remuxed")
    is_saved, output = cluster.attempt_ingest(path, "--encode")
    check_setup(is_saved, output)
    texts = list_cue_texts(cluster, "film")
exit_with_result(texts == expected_texts, expected_texts, f"{texts} {output!r}")
