"""SubRip text in braces or angle brackets is removed, and a cue that has only such text is dropped without a message.

Expected: every cue keeps its words, or ingest warns about the cues.
--control: the cues use square brackets.
"""
import html

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

texts = ["Hello", "{laughs}", "<Door slams>", "He said <never again> and left"]
if IS_CONTROL:
    texts = [text.translate(str.maketrans("{<>}", "[[]]")) for text in texts]
with create_cluster() as cluster:
    film = encode_noise(cluster, "films/film.mp4", 6)
    blocks = [f"{index}\n00:00:0{index},000 --> 00:00:0{index},900\n{text}\n" for index, text in enumerate(texts, 1)]
    film.with_name("film.en.srt").write_text("\n".join(blocks))
    is_saved, output = cluster.attempt_ingest(film)
    check_setup(is_saved, output)
    served_texts = [html.unescape(text) for _, text in HlsTitle(cluster, "film").list_cues()]
exit_with_result(served_texts == texts or "warning" in output, f"{texts} or a warning", f"{served_texts} {output!r}")
