"""`stripecast play` of titles that are stored as tracks."""

import subprocess
from pathlib import Path

import pytest

from tests.support.local_cluster import LocalCluster
from tests.support.media_files import encode_test_pattern

DURATION_S = 12
SECOND_AUDIO = (
    f"-f lavfi -i sine=frequency=900:duration={DURATION_S}:sample_rate=48000 -map 0 -map 1 -map 2"
    " -metadata:s:a:0 language=eng -metadata:s:a:1 language=ger"
)


def list_packets(path: Path, stream: str) -> list[bytes]:
    """Returns the hash of each packet of the FFmpeg stream specifier `stream`."""
    command = f"ffmpeg -v error -xerror -i {path} -map 0:{stream} -c copy -f framemd5 -".split()
    output = subprocess.check_output(command, stdin=subprocess.DEVNULL)
    return [line.split(b",")[5] for line in output.splitlines() if not line.startswith(b"#")]


def list_audio_times(path: Path) -> list[float]:
    command = f"ffprobe -v error -select_streams a -show_entries packet=pts_time -of default=nw=1:nk=1 {path}"
    return [float(line) for line in subprocess.check_output(command.split()).split()]


def export_title(cluster: LocalCluster, path: Path, *options: object) -> Path:
    cluster.run("export", "film", "-o", path, *options)
    return path


@pytest.mark.sanitized
def test_plays_the_export_through_the_death_of_a_node(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("ingest", "--as-tracks", encode_test_pattern(cluster, "film.mp4", 32), "--title", "film")
    output = tmp_path / "played.mp4"
    playback = cluster.play("film", output=output)
    playback.wait_for_unit(0)
    cluster.kill_node(0, 3)
    playback.assert_ends_without_stall()
    assert output.read_bytes() == cluster.export_title("film")


def test_plays_only_the_chosen_audio_also_after_a_resume(cluster: LocalCluster, tmp_path: Path) -> None:
    film = encode_test_pattern(cluster, "film.mp4", DURATION_S, SECOND_AUDIO)
    cluster.run("ingest", "--as-tracks", film, "--title", "film")
    exported = export_title(cluster, tmp_path / "exported.mp4")
    default, chosen, resumed = (tmp_path / f"{name}.mp4" for name in ("default", "chosen", "resumed"))
    playbacks = [cluster.play("film", output=default), cluster.play("film", "--audio", "de", output=chosen)]
    interrupted = cluster.play("film", "--audio", "de")
    interrupted.wait_for_unit(2)
    interrupted.kill()
    for playback in (*playbacks, cluster.play("--resume", interrupted.stream_id, output=resumed)):
        playback.assert_ends_without_stall()

    assert list_packets(default, "a") == list_packets(exported, "a:0")
    assert list_packets(chosen, "a") == list_packets(exported, "a:1")
    assert list_packets(chosen, "v") == list_packets(exported, "v")
    resumed_packets = list_packets(resumed, "a")
    assert resumed_packets == list_packets(exported, "a:1")[-len(resumed_packets) :]

    mistyped = cluster.play("film", "--audio", "fr")
    assert mistyped.wait_for_exit() != 0
    assert "has no audio track with the language, name or id" in str(mistyped.events)


def test_plays_a_rendition_whose_audio_has_other_boundaries(cluster: LocalCluster, tmp_path: Path) -> None:
    high = encode_test_pattern(cluster, "high.mp4", DURATION_S)
    low = encode_test_pattern(cluster, "low.mp4", DURATION_S, "-c:v libx264 -g 37 -sc_threshold 0 -s 160x90")
    cluster.run("ingest", "--as-tracks", high, low, "--title", "film")
    tracks = cluster.run_json("titles")[0]["tracks"]
    assert [track["kind"] for track in tracks] == ["video", "audio", "video"]
    whole, tail = tmp_path / "whole.mp4", tmp_path / "tail.mp4"
    playbacks = [cluster.play("film", "--rendition", 1, output=whole)]
    playbacks.append(cluster.play("film", "--rendition", 1, "--from", 5, output=tail))
    for playback in playbacks:
        playback.assert_ends_without_stall()

    assert whole.read_bytes() == export_title(cluster, tmp_path / "exported.mp4", "--rendition", 1).read_bytes()
    # The video starts at the keyframe at 4.44 s, within the audio's unit from 4 s.
    assert 3.9 < list_audio_times(tail)[0] < 4.2
    tail_packets = list_packets(tail, "a")
    assert tail_packets == list_packets(whole, "a")[-len(tail_packets) :]
