"""The new SubRip parser changes the text of cues that version 0.2.0 saved correctly.

A line with a number and a line with two clock times vanish without a warning. The cue "[Events]" makes the whole file
an ASS script without cues. Voice, language and link tags, which converters from WebVTT leave, are shown as text.
Expected: each served cue has the text of the file, without tags.
--control: each file has ordinary text in that cue.
"""
from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

# The text in the file, and the expected text.
CUES = {
    "clock-times": ("Room\n12\n10:30 - 11:00", "Room\n12\n10:30 - 11:00"),
    "section-name": ("[Events]", "[Events]"),
    "voice-tag": ("<v Bob>Hello</v>", "Hello"),
    "link-tag": ('<a href="x">Credits</a>', "Credits"),
}
wrong_cues = {}
with create_cluster() as cluster:
    for title, cue in CUES.items():
        text, expected_text = ("Hello", "Hello") if IS_CONTROL else cue
        film = encode_noise(cluster, f"{title}/film.mp4", 6)
        texts = ["First", text, "Last"]
        blocks = [f"{i + 1}\n00:00:0{i},000 --> 00:00:0{i},900\n{text}\n\n" for i, text in enumerate(texts)]
        film.with_name("film.en.srt").write_text("".join(blocks))
        cluster.attempt_ingest(film, "--title", title)
        served = HlsTitle(cluster, title)
        served_texts = [text for _, text in served.list_cues()] if served.list_media_uris("SUBTITLES") else []
        if served_texts != ["First", expected_text, "Last"]:
            wrong_cues[title] = served_texts
exit_with_result(not wrong_cues, "the text of each cue", f"wrong_cues={wrong_cues}")
