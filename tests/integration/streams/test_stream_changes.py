"""A change of the program map or of codec parameters in mid-stream plays, or ingest names it."""

import array
import subprocess
from pathlib import Path

from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import assert_refused, count_frames, ingest_title
from tests.support.media_samples import AAC, H264, HEVC, TWO_LANGUAGES, encode_media

AAC_FRAMES_PER_PART = 95


def join_parts(path: Path, *part_arguments: str) -> Path:
    """Concatenates parts of 2 s, which are H.264 and AAC unless their arguments say otherwise."""
    parts = [
        encode_media(path, f"{H264} {AAC} -output_ts_offset {2.1 * index} {arguments}", 2).read_bytes()
        for index, arguments in enumerate(part_arguments)
    ]
    path.write_bytes(b"".join(parts))
    return path


def test_tracks_follow_the_program_map(cluster: LocalCluster, tmp_path: Path) -> None:
    for name, change in {
        "swapped.ts": "-tables_version 1 -map 1 -map 0",
        "same-version.ts": "-mpegts_start_pid 0x200",
        "new-program.ts": "-mpegts_service_id 7 -mpegts_pmt_start_pid 0x500 -mpegts_start_pid 0x300",
    }.items():
        source = join_parts(tmp_path / name, "", change, "")
        title, warnings = ingest_title(cluster, source)
        assert (title.count_video_frames(), title.count_audio_frames(), warnings) == (
            150,
            [3 * AAC_FRAMES_PER_PART],
            "",
        )
        assert cluster.export_title(name) == source.read_bytes()


def test_audio_tracks_keep_their_language_when_their_pids_change(cluster: LocalCluster, tmp_path: Path) -> None:
    french_only = "-ar 44100 -metadata:s:a language=fra"
    title, warnings = ingest_title(cluster, join_parts(tmp_path / "film.ts", TWO_LANGUAGES, french_only))
    assert title.list_attribute("AUDIO", "LANGUAGE") == ["en", "fr"]
    assert title.count_audio_frames() == [AAC_FRAMES_PER_PART, 2 * 88]
    assert warnings.count("covers only a part of the title") == 1


def test_audio_that_a_later_program_map_adds_becomes_a_track(cluster: LocalCluster, tmp_path: Path) -> None:
    title, warnings = ingest_title(cluster, join_parts(tmp_path / "film.ts", "-an", "", "-c:a ac3"))
    assert (title.count_video_frames(), title.count_audio_frames()[:2]) == (150, [AAC_FRAMES_PER_PART, 63])
    assert warnings.count("the program map (PMT) at byte 0 does not list it") == 2


def test_streams_that_are_not_offered_are_named_with_the_reason(cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "chapters.txt").write_text(";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/1\nSTART=0\nEND=1\n")
    for name, arguments, expected_reason in (
        ("programs.ts", "-map 0 -map 1 -map 0 -program st=0:st=1 -program st=2", "belongs to another program"),
        ("latm.ts", "-mpegts_flags latm", "cannot convert this codec"),
        ("angles.mkv", "-map 0 -map 0", "video stream 1 (h264) is left out: a rendition has one video track"),
        ("chapters.mkv", "-i chapters.txt", "the chapter list is left out"),
    ):
        assert (
            expected_reason in ingest_title(cluster, encode_media(tmp_path / name, f"{arguments} {H264} {AAC}", 2))[1]
        )


def test_changes_of_codec_parameters_are_named(cluster: LocalCluster, tmp_path: Path) -> None:
    for codec in (H264, HEVC, "-c:v mpeg2video"):
        source = join_parts(tmp_path / "size.ts", codec, f"{codec} -s 640x360")
        title, warnings = ingest_title(cluster, source)
        assert "from 320x180 to 640x360" in warnings
        assert title.variants[0]["RESOLUTION"] == "640x360"
        assert title.count_video_frames() == count_frames(source.read_bytes())
    for codec, change, expected_format in (
        ("ac3", "-ac 2", "to ac3 at 48000 Hz with 2 channels"),
        ("eac3", "-ac 6", "to eac3 at 48000 Hz with 6 channels"),
        ("libopus", "-ac 6", "covers only a part of the title"),
        ("mp2", "-c:a libmp3lame", "to mp3 at 48000 Hz"),
        ("mp2", "-ar 32000", "to mp2 at 32000 Hz with 1 channel;"),
    ):
        title, warnings = ingest_title(
            cluster, join_parts(tmp_path / "audio.ts", f"-c:a {codec}", f"-c:a {codec} {change}")
        )
        assert expected_format in warnings
        assert title.list_attribute("AUDIO", "SAMPLE-RATE")[0] == "48000"


def decode_channels(content: bytes) -> list[list[float]]:
    """Returns the samples of the six channels of 5.1. Fails at any decoding error."""
    command = "ffmpeg -v error -xerror -i - -vn -af pan=5.1|FL=FL|FR=FR|FC=FC|LFE=LFE|BL=BL|BR=BR -f f32le -"
    samples = array.array("f", subprocess.check_output(command.split(), input=content))
    return [samples[channel::6].tolist() for channel in range(6)]


def test_aac_that_changes_its_channels_is_served_losslessly(cluster: LocalCluster, tmp_path: Path) -> None:
    # Noise substitution is off, because a decoder's random numbers depend on the earlier frames.
    layouts = [f"-aac_pns 0 -af aformat=cl={name}" for name in ("stereo", "5.1", "mono", "3.0", "5.0", "stereo")]
    source = join_parts(tmp_path / "film.ts", *layouts)
    title, warnings = ingest_title(cluster, source)
    assert (warnings, title.list_attribute("AUDIO", "CHANNELS")) == ("", ["6"])
    assert cluster.export_title(source.name) == source.read_bytes()
    served = decode_channels(title.fetch_track("0/1/playlist.m3u8"))
    part_size = 1024 * AAC_FRAMES_PER_PART
    assert len(served[0]) == len(layouts) * part_size
    for index, layout in enumerate(layouts):
        expected = decode_channels(join_parts(tmp_path / "part.ts", layout).read_bytes())
        assert max(max(samples) for samples in expected) > 0.05
        for served_samples, expected_samples in zip(served, expected):
            # The first frame overlaps the previous part.
            assert served_samples[index * part_size :][1024:part_size] == expected_samples[1024:], layout


def test_changes_that_cannot_play_are_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    assert_refused(cluster, join_parts(tmp_path / "codec.ts", "", "-c:v mpeg2video"), "the program map (PMT) at byte")
    fragmented = "-movflags frag_keyframe+empty_moov+default_base_moof"
    for name, arguments in (
        ("fragmented.mp4", fragmented),
        ("a.mp4", ""),
        ("a.mkv", ""),
        ("live.mkv", "-live 1"),
        ("a.avi", ""),
        ("a.asf", ""),
    ):
        assert_refused(cluster, join_parts(tmp_path / name, arguments, f"{arguments} -s 160x90"), "a second header")
    assert cluster.list_title_names() == []


def test_codec_string_covers_every_configuration(cluster: LocalCluster, tmp_path: Path) -> None:
    title, _ = ingest_title(cluster, join_parts(tmp_path / "film.ts", HEVC, f"{HEVC} -s 640x360 -pix_fmt yuv420p10le"))
    assert title.variants[0]["CODECS"].startswith("hvc1.2.4.L63.")
