"""A packaged HLS or DASH title becomes one title."""

import re
import shutil
from pathlib import Path

import pytest

from tests.support import compare_playback
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import assert_refused, count_frames, ingest_title
from tests.support.media_samples import AAC, H264, encode_media

HLS = f"{H264} {AAC} -f hls -hls_time 2 -hls_playlist_type vod"
DASH = f"{H264} {AAC} -f dash -seg_duration 2"
LADDER = "-map 0 -map 0 -map 1 -map 1 -s:v:1 160x90 -metadata:s:a:0 language=eng -metadata:s:a:1 language=fra"


def write_package(manifest_path: Path, arguments: str) -> Path:
    manifest_path.parent.mkdir(parents=True)
    return encode_media(manifest_path, arguments, 4)


@pytest.mark.sanitized
def test_each_package_in_a_directory_becomes_one_title(cluster: LocalCluster, tmp_path: Path) -> None:
    packages = {
        "dash-and-hls/manifest.mpd": f"{DASH} -hls_playlist 1",
        "dash-duration/manifest.mpd": f"{DASH} -use_timeline 0",
        "dash-list/manifest.mpd": f"{DASH} -use_template 0",
        "dash-one-file/manifest.mpd": f"{DASH} -single_file 1",
        "dash-time/manifest.mpd": f"{DASH} -an -bf 0 -media_seg_name $RepresentationID$-$Time$.mp4",
        "hls-byte-ranges/index.m3u8": f"{HLS} -hls_flags single_file",
        "hls-mp4/index.m3u8": f"{HLS} -hls_segment_type fmp4",
        "hls-ts/index.m3u8": HLS,
    }
    for name, arguments in packages.items():
        write_package(tmp_path / "library" / name, arguments)
    (tmp_path / "library/hls-ts/index9.ts").write_bytes((tmp_path / "library/hls-ts/index0.ts").read_bytes())
    assert 'index9.ts": named like a segment' in cluster.run("ingest", tmp_path / "library").stderr
    assert cluster.list_title_names() == [name.split("/")[0] for name in packages]
    for name in cluster.list_title_names():
        content = cluster.export_title(name)
        assert count_frames(content, "v") == 100 and (name == "dash-time" or count_frames(content, "a") >= 187), name
    assert {entry["result"] for entry in cluster.run_json("ingest", tmp_path / "library")} == {"already_saved"}
    results = cluster.run_json("ingest", *sorted((tmp_path / "library/hls-ts").glob("index*")))
    assert [(entry["name"], entry["result"]) for entry in results] == [("hls-ts", "already_saved")]


def test_variants_audio_and_subtitles_of_hls_are_saved(cluster: LocalCluster, tmp_path: Path) -> None:
    streams = "v:0,agroup:a v:1,agroup:a a:0,agroup:a,language:en a:1,agroup:a,language:fr,default:yes"
    arguments = f"{LADDER} {HLS} -bf 0 -master_pl_name master.m3u8 -var_stream_map '{streams}'"
    master = write_package(tmp_path / "film/%v.m3u8", arguments).with_name("master.m3u8")
    subtitles = (
        '#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="A, B",LANGUAGE="de",FORCED=YES,URI="text%20a.m3u8?v=1"\n'
    )
    master.write_text(master.read_text().replace(",AUDIO=", ',SUBTITLES="s",AUDIO=') + subtitles, newline="\r\n")
    master.with_name("text a.m3u8").write_text("#EXTM3U\n#EXTINF:2,\n0.vtt\n#EXTINF:2,\n1.vtt\n#EXT-X-ENDLIST\n")
    segment = "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:10.000,MPEGTS:127920\n\n00:11.000 --> 00:13.000\nBoth\n\n"
    master.with_name("0.vtt").write_text(segment)
    master.with_name("1.vtt").write_text(segment + "00:13.000 --> 00:13.500\nLast\n")
    title, _ = ingest_title(cluster, master.parent)
    assert [variant["RESOLUTION"] for variant in title.variants] == ["320x180", "160x90"]
    assert [(tag["LANGUAGE"], tag["DEFAULT"]) for tag in title.list_media("AUDIO")] == [("en", "NO"), ("fr", "YES")]
    assert (title.count_video_frames(0), title.count_video_frames(1), title.count_audio_frames()) == (
        100,
        100,
        [189, 189],
    )
    assert [(tag["NAME"], tag["FORCED"]) for tag in title.list_media("SUBTITLES")] == [("A, B", "YES")]
    # The map names the first video frame, which follows the first audio frame by 21 ms.
    assert title.fetch_subtitles() == [
        "WEBVTT\n\n00:00:01.021 --> 00:00:03.021\nBoth\n\n00:00:03.021 --> 00:00:03.521\nLast\n"
    ]


@pytest.mark.parametrize(
    "offset_s", [0, 2**33 / 90_000 - 1.6, 2**33 / 90_000 - 3], ids=["0", "wrap-between", "wrap-after"]
)
def test_packed_audio_starts_at_its_id3_timestamp(cluster: LocalCluster, tmp_path: Path, offset_s: float) -> None:
    master = write_package(tmp_path / "film/video.m3u8", f"{HLS} -an -bf 0 -output_ts_offset {offset_s}").with_name(
        "master.m3u8"
    )
    audio = encode_media(master.with_name("audio.aac"), f"-vn {AAC}", 3)
    frame = b"com.apple.streaming.transportStreamTimestamp\0" + (round((1.9 + offset_s) * 90_000) % 2**33).to_bytes(8)
    tag = b"PRIV" + len(frame).to_bytes(4) + b"\0\0" + frame
    audio.write_bytes(b"ID3\4\0\0" + len(tag).to_bytes(4) + tag + audio.read_bytes())
    master.with_name("audio.m3u8").write_text("#EXTM3U\n#EXTINF:3,\naudio.aac\n#EXT-X-ENDLIST\n")
    master.write_text(
        '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",URI="audio.m3u8"\n#EXT-X-STREAM-INF:AUDIO="a"\nvideo.m3u8'
    )
    cluster.run("ingest", master)
    cluster.run("export", "film", "-o", tmp_path / "film.mp4")
    played = compare_playback.decode_media(str(tmp_path / "film.mp4"), 60, discard_preroll=True)
    end_times = [float(track.frames[-1].end_time) for track in (played.video_track, *played.audio_tracks)]
    assert end_times[0] - end_times[1] == pytest.approx(0.5, abs=0.1)


def test_representations_and_periods_of_dash_are_saved(cluster: LocalCluster, tmp_path: Path) -> None:
    text = '<AdaptationSet mimeType="text/vtt" lang="de"><Representation><BaseURL>a.vtt</BaseURL></Representation>'
    periods = []
    for name in ("first", "second"):
        manifest = write_package(tmp_path / "film" / name / "manifest.mpd", f"{LADDER} {DASH}")
        manifest.with_name("a.vtt").write_text(f"WEBVTT\n\n00:01.000 --> 00:02.000\n{name}\n")
        (sets,) = re.findall(r"<AdaptationSet.*</AdaptationSet>", manifest.read_text(), re.DOTALL)
        periods.append(f'<Period duration="PT0H0M4S"><BaseURL>{name}/</BaseURL>{sets}{text}</AdaptationSet></Period>')
    (tmp_path / "film/manifest.mpd").write_text(f"<MPD>{''.join(periods)}</MPD>")
    title, _ = ingest_title(cluster, tmp_path / "film")
    assert len(title.variants) == 2 and title.list_attribute("AUDIO", "LANGUAGE") == ["en", "fr"]
    assert title.count_video_frames(1) == 200 and title.count_audio_frames() == pytest.approx([377, 377], abs=1)
    assert "00:00:02.000\nfirst\n\n00:00:05.000 --> 00:00:06.000\nsecond" in title.fetch_subtitles()[0]


@pytest.mark.parametrize("segment_type", ["mpegts", "fmp4"])
def test_parts_between_discontinuities_are_joined(cluster: LocalCluster, tmp_path: Path, segment_type: str) -> None:
    parts = []
    for size in ("320x180", "640x360"):
        playlist = write_package(
            tmp_path / "film" / size / "index.m3u8", f"{HLS} -hls_segment_type {segment_type} -s {size}"
        )
        parts.append(re.sub(r"(init|index)", rf"{size}/\1", playlist.read_text().removesuffix("#EXT-X-ENDLIST\n")))
    (tmp_path / "film/index.m3u8").write_text("#EXT-X-DISCONTINUITY\n".join(parts) + "#EXT-X-ENDLIST\n")
    title, warnings = ingest_title(cluster, tmp_path / "film")
    assert title.count_video_frames() == 200 and "from 320x180 to 640x360" in warnings
    assert sum(title.client.fetch_durations("0/0")) == pytest.approx(8, abs=0.1)


def test_unusable_package_is_refused_and_gives_no_title(cluster: LocalCluster, tmp_path: Path) -> None:
    playlist = write_package(tmp_path / "library/index.m3u8", HLS)
    text = playlist.read_text()
    (tmp_path / "other.ts").write_bytes(playlist.with_name("index1.ts").read_bytes())
    for old, new, expected_cause in (
        ("index1.ts", "index2.ts", '"index2.ts" is missing'),
        ("index1.ts", "../other.ts", "inside the manifest's directory"),
        ("index", f"{cluster.gateway_url}/index", "inside the manifest's directory"),
        ("#EXT-X-ENDLIST", "", "live or truncated"),
        ("#EXTINF", '#EXT-X-KEY:METHOD=AES-128,URI="key"\n#EXTINF', "encrypted"),
        ("#EXTINF", "#EXT-X-BYTERANGE:99999999@0\n#EXTINF", "truncated"),
        ("#EXTINF:", "#EXTINF:x", "needs a duration"),
    ):
        playlist.write_text(text.replace(old, new))
        assert_refused(cluster, playlist.parent, expected_cause)
    manifest = write_package(tmp_path / "dash/manifest.mpd", DASH)
    manifest.write_text(manifest.read_text()[:-20])
    assert_refused(cluster, manifest.parent, "not well-formed")
    assert cluster.list_title_names() == []


def test_only_a_manifest_for_the_same_video_is_skipped(cluster: LocalCluster, tmp_path: Path) -> None:
    playlist = write_package(tmp_path / "cuts/full.m3u8", f"{HLS} -hls_flags single_file")
    header, first, second = re.split("(?=#EXTINF)", playlist.read_text().removesuffix("#EXT-X-ENDLIST\n"))
    for name, segments in {"preview": first, "reordered": second + first, "same": first + second}.items():
        playlist.with_stem(name).write_text(f"{header}{segments}#EXT-X-ENDLIST\n")
    assert 'same.m3u8": a second manifest for the segments of' in cluster.run("ingest", playlist.parent).stderr
    assert cluster.list_title_names() == ["full", "preview", "reordered"]
    results = cluster.run_json("ingest", playlist.with_stem("preview"), playlist.with_suffix(".ts"))
    assert [entry["name"] for entry in results] == ["preview", "full"]


def test_period_that_starts_inside_a_gop_keeps_its_times(cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "film").mkdir()
    periods = ""
    for name, streams in {"video": f"{H264} -an", "audio": f"{AAC} -vn"}.items():
        encode_media(tmp_path / f"film/{name}.mp4", f"{streams} -movflags dash+delay_moov -frag_duration 2000000", 12)
    for offset_ms, duration_s in ((0, 3), (6600, 2), (10_000, 2)):
        sets = "".join(
            f'<AdaptationSet contentType="{name}"><Representation><BaseURL>{name}.mp4</BaseURL>'
            f'<SegmentBase timescale="1000" presentationTimeOffset="{offset_ms}"/></Representation></AdaptationSet>'
            for name in ("video", "audio")
        )
        periods += f'<Period duration="PT{duration_s}S">{sets}</Period>'
    (tmp_path / "film/manifest.mpd").write_text(f"<MPD>{periods}</MPD>")
    title, warnings = ingest_title(cluster, tmp_path / "film")
    [hidden_count] = map(int, re.findall(r"(\d+) video frames that the source hides", warnings))
    assert 15 <= hidden_count <= 17  # B-frames before a cut may also need a frame after it.
    assert title.count_video_frames() == 175 + hidden_count
    assert title.count_audio_frames() == [pytest.approx(7 * 48000 / 1024, abs=2)]
    assert [sum(title.client.fetch_durations(track)) for track in ("0/0", "0/1")] == pytest.approx([7, 7], abs=0.03)


def test_changed_manifest_is_noticed_for_a_title_of_version_0_2(cluster: LocalCluster, tmp_path: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("package-0.2.0.tar.xz"), tmp_path)  # With its title's backup.
    cluster.run("ingest", tmp_path / "film.stripecast")
    manifest_path = tmp_path / "film/manifest.mpd"
    text = manifest_path.read_text()
    for old, new in (
        ("", ""),
        ('lang="eng"', 'lang="fra"'),
        ('lang="deu"', 'lang="ita"'),
        ('<SegmentTemplate timescale="48000"', '<SegmentTemplate presentationTimeOffset="4800" timescale="48000"'),
    ):
        assert old in text
        manifest_path.write_text(text.replace(old, new))
        result = cluster.run("ingest", manifest_path)
        assert "Already saved" in result.stdout and ("correct it with --replace" in result.stderr) == bool(old), new


def test_packages_from_which_version_0_2_took_other_segments_are_skipped(cluster: LocalCluster, tmp_path: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("misread-packages-0.2.0.tar.xz"), tmp_path)
    cluster.run("ingest", tmp_path / "backups")
    library, count = tmp_path / "library", 5
    result = cluster.run("ingest", library)
    assert (result.stdout.count("Already saved"), result.stderr.count("with --replace")) == (count, count)
    assert_refused(cluster, Path(shutil.copytree(library / "empty-segment", tmp_path / "unsaved")), "is empty")
    assert "is empty" in cluster.run("ingest", library / "empty-segment", "--replace", check=False).stderr
    shutil.rmtree(library / "empty-segment")
    count -= 1
    assert cluster.run("ingest", library, "--replace").stdout.count("Saved") == count
    result = cluster.run("ingest", library)
    assert result.stdout.count("Already saved") == count and "--replace" not in result.stderr

    # A title of this version with both videos, whose manifest then changes, is a conflict.
    manifest_path = library / "sign/manifest.mpd"
    text = manifest_path.read_text()
    manifest_path.write_text(text.replace('"sign"', '"main"'))
    cluster.run("ingest", manifest_path, "--replace")
    manifest_path.write_text(text)
    assert_refused(cluster, manifest_path, "exists")
