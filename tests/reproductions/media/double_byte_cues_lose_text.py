"""SubRip cues in Shift_JIS, Big5 or GBK lose text, although ingest names the correct encoding.

The second byte of common characters in these encodings equals an ASCII brace, so it is parsed as an ASS override block.
Expected: the served cues equal the source's.
--control: the files are in UTF-8.
"""

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

CUES = {
    ("ja", "cp932"): ["本当にママが来るの？", "日本のマンガが好きです"],
    ("zh-TW", "big5"): ["我們現在就要離開這個地方，你不要再說了", "我不知道他是什麼人，可是我們沒有時間了"],
}
with create_cluster() as cluster:
    film = encode_noise(cluster, "films/film.mp4", 4)
    for (language, encoding), texts in CUES.items():
        blocks = [
            f"{index}\n00:00:0{index},000 --> 00:00:0{index},900\n{text}\n" for index, text in enumerate(texts, 1)
        ]
        film.with_name(f"film.{language}.srt").write_text("\n".join(blocks), "utf-8" if IS_CONTROL else encoding)
    check_setup(*cluster.attempt_ingest(film))
    title = HlsTitle(cluster, "film")
    served_texts = [text for index in range(len(CUES)) for _, text in title.list_cues(index)]
expected_texts = sum(CUES.values(), [])
exit_with_result(sorted(served_texts) == sorted(expected_texts), expected_texts, served_texts)
