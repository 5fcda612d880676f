"""`ingest --encode` turns a master into a ladder."""

import array
import json
import math
import os
import re
import signal
import subprocess

import pytest

from tests.support.masters import MASTERS, make_master
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY, run_command

PROFILE = 'preset = "veryfast"\nrenditions = [{ height = 90, max_kbit = 200 }, { height = 360, max_kbit = 900 }]\n'


@pytest.fixture
def cluster(start_cluster, tmp_path, monkeypatch):
    new_cluster = start_cluster(group_size=3, spares=0)
    (tmp_path / "encodes").mkdir()
    (tmp_path / "profile.toml").write_text(PROFILE)
    monkeypatch.setenv("TMPDIR", str(tmp_path / "encodes"))
    yield new_cluster
    assert not list((tmp_path / "encodes").iterdir())
    monkeypatch.undo()


def encode_master(cluster, path, *options, check=True):
    profile_path = cluster.directory.parent / "profile.toml"
    return cluster.run("ingest", path, "--encode", "--profile", profile_path, "--title=film", *options, check=check)


def export_film(cluster, *options):
    path = cluster.directory / "export.mp4"
    cluster.run("export", "film", "-o", path, *options)
    return path


def probe_file(path, options):
    return json.loads(run_command("ffprobe", "-v", "error", "-of", "json", *options.split(), path))


def decode_file(path, options):
    return run_command("ffmpeg", "-v", "error", "-i", path, *options.split(), "-")


def find_tones(path, track_index, channel_count):
    """Returns the frequencies, in multiples of 100 Hz, that each channel has from 1 s to 1.1 s."""
    samples = array.array("f", decode_file(path, f"-map 0:a:{track_index} -ss 1 -t 0.1 -f f32le"))

    def measure_amplitude(channel, frequency):
        step = 2 * math.pi * frequency / 48000
        terms = [value * complex(math.cos(step * i), math.sin(step * i)) for i, value in enumerate(channel)]
        return abs(sum(terms)) / len(terms)

    channels = [samples[index::channel_count] for index in range(channel_count)]
    return [[tone for tone in range(1, 10) if measure_amplitude(channel, 100 * tone) > 0.005] for channel in channels]


def test_renditions_have_aligned_closed_gops(cluster, tmp_path):
    encode_master(cluster, make_master(tmp_path, "prores"))
    for rendition, size in enumerate([(160, 90), (480, 270)]):
        probe = probe_file(export_film(cluster, "--rendition", rendition), "-show_streams -show_frames")
        video, audio = probe["streams"][:2]
        assert (video["codec_name"], video["pix_fmt"], (video["width"], video["height"])) == ("h264", "yuv420p", size)
        assert (audio["codec_name"], audio["channels"], audio["sample_rate"]) == ("aac", 2, "48000")
        frames = [frame for frame in probe["frames"] if frame["media_type"] == "video"]
        assert len(frames) == 168
        assert [index for index, frame in enumerate(frames) if frame["key_frame"]] == [0, 48, 96, 144]


@pytest.mark.parametrize("kind", MASTERS)
def test_colors_of_master_are_kept(cluster, tmp_path, kind):
    encode_master(cluster, make_master(tmp_path, kind))
    path = export_film(cluster)
    [video] = probe_file(path, "-show_streams -select_streams v")["streams"]
    assert (video["color_space"], video["color_transfer"], video["color_primaries"]) == ("bt709",) * 3
    pixel = decode_file(path, "-ss 1 -frames 1 -vf crop=2:2:8:8,format=rgb24 -f rawvideo")[:3]
    assert list(pixel) == pytest.approx([128, 64, 32], abs=10)


@pytest.mark.parametrize(
    "kind, options",
    [
        ("pq", "-vf setparams=colorspace=unknown:color_primaries=unknown -colorspace 2 -color_primaries 2"),
        ("wide_gamut", "-vf setparams=colorspace=unknown:color_trc=unknown -colorspace 2 -color_trc 2"),
        ("hlg", "-vf scale=479:269 -pix_fmt yuv420p10"),
    ],
)
def test_colors_are_converted_with_missing_tags_or_an_odd_size(cluster, tmp_path, kind, options):
    path = tmp_path / "film.mkv"
    run_command("ffmpeg", "-v", "error", "-i", make_master(tmp_path, kind), *f"-t 2 -c:v ffv1 {options}".split(), path)
    encode_master(cluster, path)
    pixel = decode_file(export_film(cluster), "-ss 1 -frames 1 -vf crop=2:2:8:8,format=rgb24 -f rawvideo")[:3]
    assert list(pixel) == pytest.approx([128, 64, 32], abs=10)


def test_interlaced_master_has_no_combing(cluster, tmp_path):
    def measure_combing(path):
        """Returns the mean difference between adjacent lines, in the lower half of a frame."""
        pixels = decode_file(path, "-ss 1 -frames 1 -vf crop=480:100:0:150,format=gray -f rawvideo")
        return sum(abs(upper - lower) for upper, lower in zip(pixels, pixels[480:])) / len(pixels)

    master = make_master(tmp_path, "interlaced")
    encode_master(cluster, master)
    assert measure_combing(export_film(cluster, "--rendition", 1)) < measure_combing(master) / 4


def test_mono_streams_become_surround_and_stereo(cluster, tmp_path):
    tones = [4, 5, 6, 1, 7, 8, 2, 3]
    inputs = " ".join(f"-f lavfi -i sine=f={100 * tone}:d=3:r=48000" for tone in tones)
    maps = " ".join(f"-map {index}" for index in range(len(tones) + 1))
    command = f"-f lavfi -i testsrc2=d=3:s=160x90 {inputs} {maps} -c:v mpeg2video -c:a pcm_s24le"
    run_command("ffmpeg", "-v", "error", *command.split(), tmp_path / "film.mxf")
    assert "have no channel labels" in encode_master(cluster, tmp_path / "film.mxf").stderr
    path = export_film(cluster, "--all-tracks")
    channel_counts = [stream["channels"] for stream in probe_file(path, "-show_streams -select_streams a")["streams"]]
    assert channel_counts == [6, 2]
    assert find_tones(path, 0, 6) + find_tones(path, 1, 2) == [[tone] for tone in tones]


def test_many_channels_without_labels_are_reported(cluster, tmp_path):
    command = "-f lavfi -i testsrc2=d=1:s=160x90 -f lavfi -i sine=d=1 -ac 8 -c:v ffv1 -c:a pcm_s24le"
    run_command("ffmpeg", "-v", "error", *command.split(), tmp_path / "film.mkv")
    assert "the 8 channels of audio stream 1" in encode_master(cluster, tmp_path / "film.mkv").stderr


def test_labels_and_subtitles_are_kept(cluster, tmp_path):
    for name in ("cues.srt", "a [b] 'c'|d.fr.srt"):
        (tmp_path / name).write_text(f"1\n00:00:01,000 --> 00:00:02,000\n{name}\n")
    command = "-f lavfi -i testsrc2=d=3:s=160x90 -f lavfi -i sine=d=3,aformat=channel_layouts=5.1(side)"
    command += f" -i {tmp_path}/cues.srt -map 0 -map 1 -map 2 -c:v ffv1 -c:a flac -metadata:s:s language=ger"
    labels = ["-metadata:s:a", "language=spa", "-metadata:s:a", "title=Mix; 'one' [a0]"]
    run_command("ffmpeg", "-v", "error", *command.split(), *labels, tmp_path / "a [b] 'c'|d.mkv")
    assert encode_master(cluster, tmp_path / "a [b] 'c'|d.mkv").stderr == ""
    tracks = [track for track in cluster.run_json("tracks", "list", "film") if track["kind"] != "video"]
    assert sorted((track["kind"], track["language"], track["name"]) for track in tracks) == [
        *[("audio", "spa", "Mix; 'one' [a0]")] * 2,
        ("subtitles", "fr", ""),
        ("subtitles", "ger", ""),
    ]


def test_unchanged_master_and_profile_are_not_encoded_again(cluster, tmp_path, monkeypatch):
    master = make_master(tmp_path, "prores")
    assert "Saved" in encode_master(cluster, master).stdout
    with monkeypatch.context() as context:
        context.setenv("PATH", "")
        assert "Already saved" in encode_master(cluster, master).stdout
        assert "Already saved" in encode_master(cluster, master, "--replace").stdout
        (tmp_path / "profile.toml").write_text(PROFILE.replace("900", "800"))
        assert "replace it with --replace" in encode_master(cluster, master, check=False).stderr
        assert "cannot execute ffmpeg" in encode_master(cluster, master, "--replace", check=False).stderr
    assert "Saved" in encode_master(cluster, master, "--replace").stdout


@pytest.mark.parametrize("extension", ["mov", "mkv", "mxf"])
def test_truncated_master_is_refused(cluster, tmp_path, extension):
    path = tmp_path / f"film.{extension}"
    command = "-f lavfi -i testsrc2=d=12:s=160x90 -c:v mpeg2video -g 1 -movflags +faststart"
    run_command("ffmpeg", "-v", "error", *command.split(), path)
    os.truncate(path, path.stat().st_size // 2)
    result = encode_master(cluster, path, check=False)
    assert result.returncode == 1 and re.search("truncated|cannot encode", result.stderr), result.stderr
    assert cluster.list_title_names() == []


@pytest.mark.parametrize(
    "name, options",
    [("late.mkv", "-output_ts_offset 3600"), ("late.mp4", "-output_ts_offset 10"), ("cues.mkv", "-i {}/cues.srt")],
)
def test_master_that_declares_more_than_its_frames_is_not_truncated(cluster, tmp_path, name, options):
    (tmp_path / "cues.srt").write_text("1\n00:00:01,000 --> 00:00:20,000\nThe end\n")
    command = f"-f lavfi -i testsrc2=d=3:s=160x90 {options.format(tmp_path)} -c:v mpeg2video"
    run_command("ffmpeg", "-v", "error", *command.split(), tmp_path / name)
    encode_master(cluster, tmp_path / name)
    assert len(probe_file(export_film(cluster), "-show_packets")["packets"]) == 75


def test_invalid_profile_names_its_line(cluster, tmp_path):
    (tmp_path / "profile.toml").write_text("crf = 20\nrenditions = [{ heigth = 90 }]\n")
    result = encode_master(cluster, make_master(tmp_path, "prores"), check=False)
    assert result.returncode == 1 and "profile.toml:2: " in result.stderr and "heigth" in result.stderr


def test_documented_profile_is_the_default(cluster, tmp_path):
    master = make_master(tmp_path, "prores")
    cluster.run("ingest", master, "--encode", "--title=film")
    (tmp_path / "profile.toml").write_text((REPOSITORY / "docs/encoding.md").read_text().split("```")[1][4:])
    assert "Already saved" in encode_master(cluster, master).stdout


def test_interruption_removes_the_files(cluster, tmp_path):
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/ffmpeg").write_text("#!/bin/sh\ntouch rendition-0.mp4\nexec sleep 100\n")
    (tmp_path / "bin/ffmpeg").chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}/bin:{os.environ['PATH']}"}
    command = cluster.make_command("ingest", make_master(tmp_path, "prores"), "--encode")
    with subprocess.Popen(command, env=environment) as ingest:
        wait_until(lambda: list(tmp_path.glob("encodes/*/rendition-0.mp4")), "the encoder has started")
        ingest.send_signal(signal.SIGTERM)
        assert ingest.wait(10) != 0
