"""A short line of a windows-1251 or windows-874 subtitle file is not converted if it is valid UTF-8 by chance.

The Ukrainian word for "no" is such a line. Version 0.2.0 converted each cue as a whole, and saved these correctly.
Expected: the served cues equal those of the file.
--control: the files are UTF-8.
"""
from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

CUES = {
    ("uk", "cp1251"): ["- Ти йдеш з нами?\n- Ні.", "Добре, тоді до завтра."],
    ("ru", "cp1251"): ["- Кого ты видел?\n- Её.", "Я не знаю, что сказать."],
    ("th", "cp874"): ["ลง\nไปกันเถอะ", "สวัสดีครับ"],
}
wrong_cues = {}
with create_cluster() as cluster:
    for (language, encoding), texts in CUES.items():
        film = encode_noise(cluster, f"{language}/film.mp4", 6)
        blocks = [f"{i + 1}\n00:00:0{i},000 --> 00:00:0{i},900\n{text}\n\n" for i, text in enumerate(texts)]
        film.with_name(f"film.{language}.srt").write_bytes("".join(blocks).encode("utf-8" if IS_CONTROL else encoding))
        cluster.ingest_title(language, film)
        served_texts = [text for _, text in HlsTitle(cluster, language).list_cues()]
        if served_texts != texts:
            wrong_cues[language] = served_texts
exit_with_result(not wrong_cues, "the text of each cue", f"wrong_cues={wrong_cues}")
