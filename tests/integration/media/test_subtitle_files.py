"""Subtitle files keep their text, times and language."""

import html
import re
import shutil

from tests.support.media_files import HLS_OPTIONS, encode_noise, run_ffmpeg
from tests.support.served_media import HlsTitle
from tests.support.title_transfers import attempt_ingest, ingest_title


def test_subtitle_files_keep_language_when_named(start_cluster):
    """Regression: an explicit subtitle file loses the language that version 0.2.0 took from its name, without a
    warning.
    Expected: `ingest film.mp4 other.English.Signs.srt --title NAME` gives the track the language "en", as the same tags
    do after the film's own stem.
    """
    languages = {"Rus": "ru", "Fre.forced": "fr", "English.Signs": "en", "EN.Signs": "en", "en.Director.Cut": "en"}
    wrong_languages = {}
    cluster = start_cluster(group_size=3, spares=0)
    for tags, language in languages.items():
        film = encode_noise(cluster, f"{tags}/film.mp4", 4)
        subtitle_path = film.with_name(f"other.{tags}.srt")
        subtitle_path.write_text("1\n00:00:01,000 --> 00:00:02,000\nHello\n")
        ingest_title(cluster, tags, film, subtitle_path)
        served_languages = re.findall(r'TYPE=SUBTITLES.*LANGUAGE="(\w+)"', HlsTitle(cluster, tags).master_playlist)
        if served_languages != [language]:
            wrong_languages[subtitle_path.name] = served_languages
    assert not wrong_languages, f"wrong_languages={wrong_languages}"


def test_subtitle_files_convert_short_legacy_lines(start_cluster):
    """The Ukrainian word for "no" is such a line. Version 0.2.0 converted each cue as a whole, and saved these
    correctly.
    Expected: the served cues equal those of the file.
    """
    cues = {
        ("uk", "cp1251"): ["- Ти йдеш з нами?\n- Ні.", "Добре, тоді до завтра."],
        ("ru", "cp1251"): ["- Кого ты видел?\n- Её.", "Я не знаю, что сказать."],
        ("th", "cp874"): ["ลง\nไปกันเถอะ", "สวัสดีครับ"],
    }
    wrong_cues = {}
    cluster = start_cluster(group_size=3, spares=0)
    for (language, encoding), texts in cues.items():
        film = encode_noise(cluster, f"{language}/film.mp4", 6)
        blocks = [f"{i + 1}\n00:00:0{i},000 --> 00:00:0{i},900\n{text}\n\n" for i, text in enumerate(texts)]
        film.with_name(f"film.{language}.srt").write_bytes("".join(blocks).encode(encoding))
        ingest_title(cluster, language, film)
        served_texts = [text for _, text in HlsTitle(cluster, language).list_cues()]
        if served_texts != texts:
            wrong_cues[language] = served_texts
    assert not wrong_cues, f"wrong_cues={wrong_cues}"


def test_subtitle_files_keep_text_that_resembles_syntax(start_cluster):
    """A line with a number and a line with two clock times vanish without a warning. The cue "[Events]" makes the
    whole file an ASS script without cues. Voice, language and link tags, which converters from WebVTT leave, are
    shown as text.
    Expected: each served cue has the text of the file, without tags.
    """
    # The text in the file, and the expected text.
    cues = {
        "clock-times": ("Room\n12\n10:30 - 11:00", "Room\n12\n10:30 - 11:00"),
        "section-name": ("[Events]", "[Events]"),
        "voice-tag": ("<v Bob>Hello</v>", "Hello"),
        "link-tag": ('<a href="x">Credits</a>', "Credits"),
    }
    wrong_cues = {}
    cluster = start_cluster(group_size=3, spares=0)
    for title, cue in cues.items():
        text, expected_text = cue
        film = encode_noise(cluster, f"{title}/film.mp4", 6)
        texts = ["First", text, "Last"]
        blocks = [f"{i + 1}\n00:00:0{i},000 --> 00:00:0{i},900\n{text}\n\n" for i, text in enumerate(texts)]
        film.with_name("film.en.srt").write_text("".join(blocks))
        attempt_ingest(cluster, film, "--title", title)
        served = HlsTitle(cluster, title)
        served_texts = [text for _, text in served.list_cues()] if served.list_media_uris("SUBTITLES") else []
        if served_texts != ["First", expected_text, "Last"]:
            wrong_cues[title] = served_texts
    assert not wrong_cues, f"wrong_cues={wrong_cues}"


def test_subtitle_files_are_never_omitted_silently(start_cluster):
    """Beside dune.mp4 are dune_en.srt, "dune - French.srt", dune-de.vtt and dune.es.sbv, and the command is `ingest
    dune.mp4`.
    Expected: each file becomes a track, or the command names it.
    """
    file_names = ["dune_en.srt", "dune - French.srt", "dune-de.vtt", "dune.es.sbv"]
    subviewer_header = "0:00:01.000,0:00:02.000\n"
    headers = {
        ".srt": "1\n00:00:01,000 --> 00:00:02,000\n",
        ".vtt": "WEBVTT\n\n00:01.000 --> 00:02.000\n",
        ".sbv": subviewer_header,
        ".sub": subviewer_header,
    }
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "films/dune.mp4", 4)
    paths = [film.with_name(name) for name in (file_names)]
    for path in paths:
        path.write_text(f"{headers[path.suffix]}{path.name}\n")
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
    title = HlsTitle(cluster, "dune")
    cue_texts = [title.list_cues(index)[0][1] for index in range(len(title.list_media_uris("SUBTITLES")))]
    omitted_names = [path.name for path in paths if path.name not in cue_texts and path.name not in output]
    assert not omitted_names, f"{omitted_names=} {output=}"


def test_subtitle_files_take_no_language_from_film_name(start_cluster):
    """Trigger: `ingest film.mp4 Dr.No.1962.en.srt --title film`; also for Let.It.Be.en.srt and
    Some.Like.It.Hot.en.srt.
    Expected: the language is English.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film, languages = encode_noise(cluster, "film.mp4", 4), []
    for name in ("Dr.No.1962", "Let.It.Be", "Some.Like.It.Hot"):
        subtitle_path = cluster.directory / f"{name}.en.srt"
        subtitle_path.write_text("1\n00:00:01,000 --> 00:00:02,000\nGood evening.\n")
        ingest_title(cluster, name, film, subtitle_path)
        languages += re.findall(r'TYPE=SUBTITLES.*LANGUAGE="([\w-]+)"', HlsTitle(cluster, name).master_playlist)
    assert languages == ["en"] * 3, f"languages={languages}"


def test_subtitle_files_keep_bracketed_cues(start_cluster):
    """Regression: SubRip text in braces or angle brackets is removed, and a cue that has only such text is dropped
    without a message.
    Expected: every cue keeps its words, or ingest warns about the cues.
    """
    texts = ["Hello", "{laughs}", "<Door slams>", "He said <never again> and left"]
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "films/film.mp4", 6)
    blocks = [f"{index}\n00:00:0{index},000 --> 00:00:0{index},900\n{text}\n" for index, text in enumerate(texts, 1)]
    film.with_name("film.en.srt").write_text("\n".join(blocks))
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
    served_texts = [html.unescape(text) for _, text in HlsTitle(cluster, "film").list_cues()]
    assert served_texts == texts or "warning" in output, f"{served_texts} {output!r}"


def test_subtitle_files_match_decomposed_names(start_cluster):
    """A subtitle file's name is in another Unicode normalization form than the film's, so both look the same. Files
    copied from macOS often have decomposed names (NFD).
    Expected: one subtitle track, or a message that names the file.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "films/Am\u00e9lie.mp4", 4)
    stem = "Ame\u0301lie"
    film.with_name(f"{stem}.en.srt").write_text("1\n00:00:01,000 --> 00:00:02,000\nHello\n")
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
    track_count = len(HlsTitle(cluster, film.stem).list_media_uris("SUBTITLES"))
    assert track_count == 1 or ".en.srt" in output, f"track_count={track_count} output={output!r}"


def test_subtitle_files_keep_double_byte_text(start_cluster):
    """The second byte of common characters in these encodings equals an ASCII brace, so it is parsed as an ASS
    override block.
    Expected: the served cues equal the source's.
    """
    cues = {
        ("ja", "cp932"): ["本当にママが来るの？", "日本のマンガが好きです"],
        ("zh-TW", "big5"): ["我們現在就要離開這個地方，你不要再說了", "我不知道他是什麼人，可是我們沒有時間了"],
    }
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "films/film.mp4", 4)
    for (language, encoding), texts in cues.items():
        blocks = [
            f"{index}\n00:00:0{index},000 --> 00:00:0{index},900\n{text}\n" for index, text in enumerate(texts, 1)
        ]
        film.with_name(f"film.{language}.srt").write_text("\n".join(blocks), encoding)
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
    title = HlsTitle(cluster, "film")
    served_texts = [text for index in range(len(cues)) for _, text in title.list_cues(index)]
    expected_texts = sum(cues.values(), [])
    assert sorted(served_texts) == sorted(expected_texts), served_texts


def test_subtitle_files_follow_hls_discontinuity(start_cluster):
    """The package joins two clips of 8 s that FFmpeg packaged with subtitles. FFmpeg writes no X-TIMESTAMP-MAP. By RFC
    8216 3.5, its absence maps cue time 0 to MPEG-TS time 0. The cue at 3 s of the second clip is shown during the
    first clip.
    Expected: that cue starts at 11 s.
    """
    master_playlist = """#EXTM3U
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="English",LANGUAGE="en",URI="joined_vtt.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=160x90,SUBTITLES="text"
joined.m3u8
"""
    cluster = start_cluster(group_size=3, spares=0)
    directory = cluster.directory / "film"
    directory.mkdir()
    for name, start_s in (("first", 1), ("second", 3)):
        encode_noise(cluster, "clip.mp4", 8, seed=start_s)
        (cluster.directory / "clip.srt").write_text(f"1\n00:00:0{start_s},000 --> 00:00:0{start_s},900\n{name}\n")
        run_ffmpeg(cluster, f"-i clip.mp4 -i clip.srt -c copy -c:s webvtt -muxdelay 0 {HLS_OPTIONS} film/{name}.m3u8")
    for suffix in (".m3u8", "_vtt.m3u8"):
        playlists = [(directory / f"{name}{suffix}").read_text() for name in ("first", "second")]
        second_part = "#EXT-X-DISCONTINUITY\n" + playlists[1][playlists[1].index("#EXTINF") :]
        (directory / f"joined{suffix}").write_text(playlists[0].replace("#EXT-X-ENDLIST\n", second_part))
    for path in ():
        path.write_text(path.read_text().replace("WEBVTT", "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:0"))
    (directory / "master.m3u8").write_text(master_playlist)
    is_saved, output = attempt_ingest(cluster, directory / "master.m3u8")
    assert is_saved, output
    start_times = {text: start_s for start_s, text in HlsTitle(cluster, "film").list_cues()}
    assert abs(start_times.get("second", 0) - 11) < 0.2, f"start_times={start_times}"


def test_subtitle_files_report_malformed_cues(start_cluster):
    """Each file has the cues One, Two and Three. The second has a defect.
    Expected: for each file, three cues with those texts, or a warning.
    """
    subrip = "".join(
        f"{index}\n00:00:0{index},000 --> 00:00:0{index},900\n{text}\n\n"
        for index, text in enumerate(("One", "Two", "Three"), 1)
    )
    unnumbered_subrip = re.sub(r"(?m)^\d\n", "", subrip)
    ass = "[Script Info]\nScriptType: v4.00+\n\n[Events]\n"
    ass += "Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n"
    ass += "".join(
        f"Dialogue: 0,0:00:0{index}.00,0:00:0{index}.90,Default,,0,0,0,,{text}\n"
        for index, text in enumerate(("One", "Two", "Three"), 1)
    )
    defects = {  # The file's text, the part to replace, and its replacement.
        "no-milliseconds.srt": (subrip, "00:00:02,000 --> 00:00:02,900", "00:00:02 --> 00:00:03"),
        "no-hours.srt": (subrip, "00:00:02,000 --> 00:00:02,900", "00:02,000 --> 00:02,900"),
        "short-arrow.srt": (subrip, "02,000 -->", "02,000 ->"),
        "empty-line-before-text.srt": (unnumbered_subrip, "Two", "\nTwo"),
        "no-centiseconds.ass": (ass, "0:00:02.00", "0:00:02"),
    }
    wrong_cues = {}
    cluster = start_cluster(group_size=3, spares=0)
    source = encode_noise(cluster, "films/source.mp4", 4)
    for file_name, (text, original, replacement) in defects.items():
        path = source.with_name(file_name)
        path.write_text(text.replace(original, replacement))
        is_saved, output = attempt_ingest(cluster, shutil.copy(source, path.with_suffix(".mp4")))
        if is_saved and "warning" not in output:
            texts = [cue_text for _, cue_text in HlsTitle(cluster, path.stem).list_cues()]
            if texts != ["One", "Two", "Three"]:
                wrong_cues[file_name] = texts
    assert not wrong_cues, f"wrong_cues={wrong_cues}"


def test_subtitle_files_use_frame_rate_for_microdvd(start_cluster):
    """Beside a film of 25 frames/s, each cue is 4.3% late, which is 154 s after one hour.
    Expected: the cue of frame 1000 starts at 40 s.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "films/film.mp4", 46)
    film.with_name("film.en.sub").write_text("{25}{50}First\n{500}{525}Second\n{1000}{1025}Third\n")
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
    start_s, _ = HlsTitle(cluster, "film").list_cues()[-1]
    assert abs(start_s - 40) < 0.1, f"start_s={start_s}"


def test_subtitle_files_are_found_beside_other_files(start_cluster):
    """Beside dune.mp4 are dune.en.srt, dune.de.srt and dune.de.zip.
    Expected: two subtitle tracks, or a message that names dune.de.srt.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "films/dune.mp4", 4)
    for language in ("en", "de"):
        film.with_name(f"dune.{language}.srt").write_text(f"1\n00:00:01,000 --> 00:00:02,000\n{language}\n")
    shutil.make_archive(str(film.with_name("dune.de")), "zip", film.parent, "dune.de.srt")
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
    track_count = len(HlsTitle(cluster, "dune").list_media_uris("SUBTITLES"))
    assert track_count == 2 or "dune.de.srt" in output, f"track_count={track_count} output={output!r}"


def test_subtitle_files_follow_package_start_time(start_cluster):
    """The HLS package is from FFmpeg, with the first 4 s removed from its video playlist. The MPD's only period starts
    at 4 s.
    Expected: the cue starts 3 s after the first frame in both, or ingest refuses the package or warns.
    """
    start_s = 4
    master_playlist = """#EXTM3U
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="English",LANGUAGE="en",URI="v_vtt.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=160x90,SUBTITLES="text"
v.m3u8
"""
    text_set = (
        '<AdaptationSet mimeType="text/vtt" lang="en"><Representation id="text" bandwidth="100">'
        "<BaseURL>cues.vtt</BaseURL></Representation></AdaptationSet>"
    )
    start_times_s = {}
    cluster = start_cluster(group_size=3, spares=0)
    mpd = encode_noise(cluster, "dash/manifest.mpd", 12, options="-f dash -seg_duration 2")
    mpd.with_name("cues.vtt").write_text("WEBVTT\n\n00:03.000 --> 00:03.900\nHello\n")
    mpd_text = mpd.read_text().replace('start="PT0.0S"', f'start="PT{start_s}S"')
    mpd.write_text(mpd_text.replace("PT12.0S", f"PT{12 + start_s}S").replace("</Period>", text_set + "</Period>"))
    master = encode_noise(cluster, "hls/source.mp4", 12).with_name("master.m3u8")
    (cluster.directory / "cues.srt").write_text(f"1\n00:00:0{start_s + 3},000 --> 00:00:0{start_s + 3},900\nHello\n")
    run_ffmpeg(cluster, f"-i hls/source.mp4 -i cues.srt -c copy -c:s webvtt -muxdelay 0 {HLS_OPTIONS} hls/v.m3u8")
    playlist = master.with_name("v.m3u8")
    playlist.write_text(re.sub(r"#EXTINF.*\nv[01]\.ts\n", "", playlist.read_text()))
    master.write_text(master_playlist)
    for manifest in (mpd, master):
        is_saved, output = attempt_ingest(cluster, manifest)
        if is_saved and "warning" not in output:
            [(start_times_s[manifest.parent.name], _)] = HlsTitle(cluster, manifest.parent.name).list_cues()
    assert all(abs(time_s - 3) < 0.2 for time_s in start_times_s.values()), start_times_s
