"""Every subtitle file and cue is saved, or ingest names it."""

import re
from pathlib import Path

import pytest

from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import SavedTitle, ingest_title
from tests.support.media_samples import AAC, H264, TWO_LANGUAGES, encode_media

ASS_HEADER = (
    "[Script Info]\nScriptType: v4.00+\n\n[Events]\n"
    "Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n"
)


def format_subrip(text: str) -> str:
    return f"1\n00:00:00,500 --> 00:00:01,500\n{text}\n"


def format_webvtt(text: str, settings: str = "") -> str:
    return f"WEBVTT\n\n00:00:00.500 --> 00:00:01.500{settings}\n{text}\n"


@pytest.mark.sanitized
def test_subtitle_files_are_saved_with_their_film(cluster: LocalCluster, tmp_path: Path) -> None:
    library = tmp_path / "library"
    library.mkdir()
    for name in ("film.ts", "film.2.mp4", "...And Justice.mp4", ".hidden.mp4"):
        encode_media(library / name, f"{H264} -an", 2)
    for name, text in {
        "film.2.srt": format_subrip("Sequel"),
        "film.French.sdh.ass": ASS_HEADER + "Dialogue: 0,0:00:00.50,0:00:01.50,Default,,0,0,0,,{\\i1}Oui{\\i0}, non\n",
        "film.en.forced.SRT": format_subrip("Yes"),
        "film.pt-BR.Signs.vtt": format_webvtt("<v A>Sim", " line:0").replace("\n\n", "\n\nSTYLE\n::cue {}\n\nid\n"),
        "film.sv.sup": "PG",
    }.items():
        (library / name).write_text(text, newline="\r\n")
    messages = cluster.run("ingest", library).stderr
    assert cluster.list_title_names() == ["...And Justice", "film", "film.2"]
    assert len(messages.splitlines()) == 3
    for expected in ("film.sv.sup is left out", 'subtitles.srt": subtitles without a video', '.hidden.mp4": hidden'):
        assert expected in messages
    title = SavedTitle(cluster, "film")
    assert title.list_attribute("SUBTITLES", "LANGUAGE") == ["fr", "en", "pt-BR"]
    assert title.list_attribute("SUBTITLES", "FORCED") == [None, "YES", None]
    assert title.fetch_subtitles() == [
        format_webvtt("<i>Oui</i>, non"),
        format_webvtt("Yes"),
        format_webvtt("<v A>Sim", " line:0"),
    ]
    assert SavedTitle(cluster, "film.2").fetch_subtitles() == [format_webvtt("Sequel")]

    assert cluster.run("ingest", library / "film.2.mp4").stderr == ""
    (library / "film.2.de.srt").write_text(format_subrip("Neu"))
    assert (
        "film.2.de.srt is left out: the title was saved without it"
        in cluster.run("ingest", library / "film.2.mp4").stderr
    )
    assert len(ingest_title(cluster, library / "film.2.mp4", library / "subtitles.srt")[0].fetch_subtitles()) == 3


def test_cues_in_other_encodings_are_converted(cluster: LocalCluster, tmp_path: Path) -> None:
    russian = "Это не то, что я хотел сказать, но теперь уже поздно об этом говорить."
    files = {
        "a": ("Déjà vu – €", "cp1252"),
        "b": ("Déjà vu", "utf-16"),
        "c": ("Déjà vu", "utf-8-sig"),
        "d": (russian, "cp1251"),
        "ja": ("こんにちは", "shift_jis"),
        "pol": ("Żółć", "cp1250"),
    }
    for tag, (text, encoding) in files.items():
        (tmp_path / f"film.{tag}.srt").write_text(format_subrip(text), encoding=encoding)
    title, warnings = ingest_title(
        cluster, encode_media(tmp_path / "film.mkv", f"-i film.a.srt -c:s copy {H264} -an", 2)
    )
    assert title.fetch_subtitles() == [format_webvtt(text) for text, _ in (files["a"], *files.values())]
    assert warnings.count("are not UTF-8 and were read as") == 5


def test_cues_that_are_left_out_or_changed_are_counted(cluster: LocalCluster, tmp_path: Path) -> None:
    timings = ["00:00:00,000 --> 00:00:00,400", "00:00:0x,000 --> 00:00:01,000", "00:00:01,000 --> 00:00:01,000"]
    cues = "".join(f"{index + 1}\n{timing}\nCue {index}\n\n" for index, timing in enumerate(timings))
    for name, text in {
        "film.a.srt": cues,
        "film.b.vtt": "WEBVTT\n\n" + cues.replace(",", "."),
        "film.c.srt": "",
        "film.d.srt": format_subrip("Late").replace("00:00:", "01:00:"),
        "film.e.ass": ASS_HEADER + "Dialogue: 0,0:00:00.50,0:00:01.50,Default,,0,0,0,,{\\p1}m 0 0 l 9 9\n",
    }.items():
        (tmp_path / name).write_text(text)
    title, warnings = ingest_title(cluster, encode_media(tmp_path / "film.mp4", f"{H264} -an", 2))
    assert all("00:00:01.000 --> 00:00:05.000\nCue 2" in text for text in title.fetch_subtitles()[:2])
    for expected in (
        "film.a.srt are left out: they are malformed",
        "film.b.vtt are left out: they are malformed",
        "film.b.vtt have no duration",
        "film.c.srt is left out: it has no cues",
        "subtitle track 2 are never shown",
        "film.e.ass are left out: they are drawings",
    ):
        assert expected in warnings


def test_double_byte_characters_are_never_markup(cluster: LocalCluster, tmp_path: Path) -> None:
    # Their second bytes include braces, backslashes and vertical bars.
    japanese, chinese = "日本のマンガ、表示ポイント、能N", "我們現在就要離開這個地方，許功蓋四會"
    dialogue = ASS_HEADER + "Dialogue: 0,0:00:00.50,0:00:01.50,Default,,0,0,0,,{\\an8}%s\n"
    files = {
        "ja.a.ass": (dialogue % japanese, "cp932"),
        "ja.b.sub": (f"{{1}}{{1}}10\n{{5}}{{15}}{japanese}\n{{90}}{{91}}a\n{{92}}{{93}}b\n", "cp932"),
        "ja.c.srt": (format_subrip(japanese), "iso2022_jp"),
        "ja.d.srt": (format_subrip(japanese), "euc_jp"),
        "zh-CN.srt": (format_subrip(chinese), "gbk"),
        "zh.srt": (format_subrip(chinese), "big5"),
    }
    for name, (text, encoding) in files.items():
        (tmp_path / f"film.{name}").write_text(text, encoding=encoding)
    embedded = "-i film.ja.a.ass -i film.zh.srt -map 0 -map 2 -map 3 -c:s copy"
    languages = "-metadata:s:s:0 language=jpn -metadata:s:s:1 language=chi"
    title, _ = ingest_title(cluster, encode_media(tmp_path / "film.mkv", f"{embedded} {languages} {H264}", 2))
    texts = [document.splitlines()[3] for document in title.fetch_subtitles()]
    assert texts == [japanese, chinese, *[japanese] * 4, chinese, chinese]


def test_subtitle_file_belongs_to_a_video(cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "film.en").mkdir()
    (tmp_path / "film.de.ac3").touch()
    for language in ("de", "en"):
        (tmp_path / f"film.{language}.srt").write_text(format_subrip(language))
    title, _ = ingest_title(cluster, encode_media(tmp_path / "film.video", f"{H264} -an -f mp4", 2))
    assert title.list_attribute("SUBTITLES", "LANGUAGE") == ["de", "en"]


def test_each_language_of_a_file_is_a_track(cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "film.smi").write_text(
        "<SAMI><BODY><SYNC Start=500><P Class=KRCC>안녕<P Class=ENCC>Tom &amp; Anna<SYNC Start=1500><P>&nbsp;"
    )
    (tmp_path / "film.fr.itt").write_text(
        '<tt xmlns="http://www.w3.org/ns/ttml" xmlns:ttp="http://www.w3.org/ns/ttml#parameter" xml:lang="en" '
        'ttp:timeBase="smpte" ttp:frameRate="24"><body><div><p begin="00:00:00:12" end="00:00:01:12">Oui</p></div>'
        "</body></tt>"
    )
    title, warnings = ingest_title(cluster, encode_media(tmp_path / "film.mp4", f"{H264} -an", 2))
    assert title.list_attribute("SUBTITLES", "LANGUAGE") == ["fr", "ko", "en"]
    assert title.fetch_subtitles() == [format_webvtt(text) for text in ("Oui", "안녕", "Tom &amp; Anna")]
    assert warnings == ""


def test_files_of_the_film_that_are_not_saved_are_named(cluster: LocalCluster, tmp_path: Path) -> None:
    unused_names = ["film.de.stl", "film.fr.m4a", "film_es.ac3"]
    for name in (*unused_names, "film.jpg", "film.nfo", "film.2.it.m4a", "film.2.mp4", "other.fr.m4a"):
        (tmp_path / name).write_text("content")
    messages = ingest_title(cluster, encode_media(tmp_path / "film.mp4", f"{H264} -an", 2))[1]
    assert re.findall(r'skipping "/(.*?)"', messages) == unused_names


def test_replacement_names_the_tracks_that_it_removes(cluster: LocalCluster, tmp_path: Path) -> None:
    for tags in ("de", "en", "en.forced", "Signs"):
        (tmp_path / f"film.{tags}.srt").write_text(format_subrip(tags))
    assert ingest_title(cluster, encode_media(tmp_path / "film.mp4", f"{H264} {AAC} {TWO_LANGUAGES}", 2))[1] == ""
    (tmp_path / "film.en.forced.srt").unlink()
    (tmp_path / "film.de.srt").write_text(format_subrip("Corrected"))
    (tmp_path / "film.Signs.srt").rename(tmp_path / "film.ja.srt")
    film = encode_media(tmp_path / "film.mp4", f"{H264} {AAC} -metadata:s:a language=eng", 2)
    removed_tracks = re.findall(r"has removed the (\w+) track \((.*?)\)", ingest_title(cluster, film)[1])
    assert removed_tracks == [("audio", "fra"), ("subtitle", "en, forced-subtitle")]


def test_language_does_not_come_from_the_name_of_the_film(cluster: LocalCluster, tmp_path: Path) -> None:
    paths = [tmp_path / name for name in ("Johnny.English.srt", "The.Good.German.srt")]
    for path in paths:
        path.write_text(format_subrip(path.name))
    title, warnings = ingest_title(cluster, encode_media(tmp_path / "Johnny English (2003).mp4", H264, 2), *paths)
    assert title.list_attribute("SUBTITLES", "LANGUAGE") == [None, "de"]
    assert re.findall(r"(\S+) gets the language", warnings) == ["The.Good.German.srt"]
