"""`stripecast play`: real-time output through failures, slow readers and resumes."""

import signal
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until


def make_decoder_command(source: Path | str) -> list[str]:
    return ["ffmpeg", "-v", "error", "-xerror", "-i", str(source), "-an", "-vsync", "0", "-f", "framemd5", "-"]


def parse_frame_hashes(decoder_output: bytes) -> list[bytes]:
    return [line.split()[-1] for line in decoder_output.splitlines() if not line.startswith(b"#")]


def decode_frame_hashes(film: Path) -> list[bytes]:
    return parse_frame_hashes(subprocess.check_output(make_decoder_command(film), stdin=subprocess.DEVNULL))


@pytest.mark.sanitized
def test_feeds_ffmpeg_without_stall_while_a_node_is_killed(cluster: LocalCluster, make_film: MakeFilm) -> None:
    film = make_film(duration_s=32)  # Over two stripes, so every slot holds a unit that plays after the kill.
    cluster.run("ingest", film, "--title", "film")
    playback = cluster.play("film", output="-")
    decoder = subprocess.Popen(make_decoder_command("-"), stdin=playback.process.stdout, stdout=subprocess.PIPE)
    playback.wait_for_unit(0)
    cluster.kill_node(0, 3)

    frame_hashes = parse_frame_hashes(decoder.communicate(timeout=90)[0])
    playback.assert_ends_without_stall()
    assert decoder.returncode == 0
    assert frame_hashes == decode_frame_hashes(film)


@pytest.mark.sanitized
def test_two_dead_nodes_stall_on_an_exact_prefix_until_they_return(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=4, spares=0)
    film, output = make_film(duration_s=20), tmp_path / "output.mp4"
    cluster.run("ingest", film, "--title", "film")
    playback = cluster.play("film", output=output)
    playback.wait_for_unit(0)
    cluster.kill_node(0, 1)
    cluster.kill_node(0, 2)

    wait_until(lambda: playback.stall_count, "the viewer stalls")
    time.sleep(2)
    assert playback.process.poll() is None
    assert 0 < output.stat().st_size < film.stat().st_size
    assert film.read_bytes().startswith(output.read_bytes())

    cluster.up()
    assert playback.wait_for_exit() == 0
    assert output.read_bytes() == film.read_bytes()


@pytest.mark.sanitized
def test_blocked_pipe_pauses_playback(cluster: LocalCluster, make_film: MakeFilm) -> None:
    film = make_film(duration_s=12)
    cluster.run("ingest", film, "--title", "film")
    playback = cluster.play("film", output="-")
    playback.wait_for_unit(0)
    time.sleep(7)
    assert playback.unit_indexes == [0]
    assert cluster.run_json("streams", "lookup", playback.stream_id)["state"] == "paused"

    assert playback.process.stdout and playback.process.stdout.read() == film.read_bytes()
    playback.assert_ends_without_stall()


def test_ends_and_releases_its_reservation_when_the_output_fails_or_on_a_signal(
    cluster: LocalCluster, make_film: MakeFilm
) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    blocked, closed, full = (cluster.play("film", output=output) for output in ("-", "-", "/dev/full"))
    blocked.wait_for_unit(0)
    time.sleep(2.5)  # Until the stream has paused.
    blocked.process.send_signal(signal.SIGINT)
    assert closed.process.stdout
    closed.process.stdout.close()

    assert blocked.wait_for_exit(10) == -signal.SIGINT
    for playback, cause in ((closed, "Broken pipe"), (full, "No space left")):
        assert playback.wait_for_exit(10) == 1
        assert cause in playback.get_events("error")[0]["message"]
    wait_until(lambda: cluster.get_status()["groups"][0]["admitted_viewers"] == 0, "no viewer is admitted", 10)


@pytest.mark.parametrize("extension", ["mp4", "ts"])
def test_resumed_output_decodes_from_the_stored_position(
    cluster: LocalCluster, make_film: MakeFilm, tmp_path: Path, extension: str
) -> None:
    film, output = make_film(extension=extension), tmp_path / f"output.{extension}"
    cluster.run("ingest", film, "--title", "film")
    crashed = cluster.play("film", "--from", 9)
    crashed.wait_for_unit(5)
    crashed.kill()
    assert crashed.unit_indexes[0] == 4

    resumed = cluster.play("--resume", crashed.stream_id, output=output)
    resumed.assert_ends_without_stall()
    first_index = resumed.unit_indexes[0]
    assert crashed.unit_indexes[-1] - first_index in (0, 1)
    assert decode_frame_hashes(output) == decode_frame_hashes(film)[50 * first_index :]


def test_revocation_ends_playback_with_an_error(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    playback = cluster.play("film", "--account", "account-7")
    assert "account-7" in cluster.run("streams", "lookup", playback.stream_id).stdout
    cluster.run("streams", "revoke", playback.stream_id)

    for revoked in (playback, cluster.play("--resume", playback.stream_id)):
        assert revoked.wait_for_exit() == 1
        assert "revoked" in revoked.get_events("error")[0]["message"]
