"""Ingests, exports and restores on slow or faulty paths."""

import os
import re
import subprocess
import time

import pytest

from tests.support.api_calls import fetch_title_names, get_redundancy, list_group_nodes, log_events
from tests.support.disks import get_data_directory, move_data_to_loop_device
from tests.support.gateway_playback import start_playback
from tests.support.media_files import encode_constant_rate_film, encode_noise, generate_film, pad_fragments
from tests.support.players import TimedPlayer
from tests.support.polling import poll_until
from tests.support.programs import run_command
from tests.support.title_transfers import attempt_ingest, ingest_title
from tests.support.viewer_network import FIRST_GROUP_ID, run_nft

LINK_MBIT, JOB_COUNT, TITLE_MB, TIMEOUT_S = 10, 13, 20, 540


def limit_upload_rates(cluster):
    run_command("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1, "txqueuelen", 1000)
    run_command("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    run_nft("table inet links { chain output { type filter hook output priority 0; }; }")
    for index, name in enumerate(list_group_nodes(cluster, 0), 1):
        run_command(*f"tc class add dev lo parent 1: classid 1:{index} htb rate {LINK_MBIT}mbit quantum 1514".split())
        port = cluster.read_config(name)["listen"].rsplit(":", 1)[1]
        match = f"meta skgid {FIRST_GROUP_ID} tcp dport {port}"
        run_nft(f'add rule inet links output {match} meta priority set "1:{index}"')


@pytest.mark.isolated
@pytest.mark.slow
def test_transfers_complete_when_paced(start_cluster):
    """The uploads to each node cross a link of 10 Mbit/s. Each node gets 130 MB, which takes 520 s at the lowest paced
    rate.
    Expected: the ingest exits with status 0 within 540 s. The test takes up to 10 min, because of a timeout of 300
    s.
    """
    cluster = start_cluster(spares=0, gateways=0, group_size=3, link_mbit=LINK_MBIT)
    film = encode_constant_rate_film(cluster, "film.mp4", 700, 0.02, gop_s=2)
    pad_fragments(film, dict.fromkeys(range(350), 125_000))
    ingest_title(cluster, "film", film)
    new_film = encode_constant_rate_film(cluster, "new.mp4", 2 * TITLE_MB, 0.02, gop_s=2)
    pad_fragments(new_film, dict.fromkeys(range(TITLE_MB), 1_000_000))
    directory = cluster.directory / "library"
    directory.mkdir()
    for index in range(JOB_COUNT):
        (directory / f"new-{index}.mp4").hardlink_to(new_film)
    limit_upload_rates(cluster)
    players = []
    for index in range(42):  # The group refuses those that do not fit.
        players.append(TimedPlayer(cluster, "film", "--from", 2 * index))
        time.sleep(0.15)
    time.sleep(8)
    print(f"viewer_count={sum(bool(player.list_events('unit')) for player in players)}")
    output_path = cluster.directory / "ingest.out"
    with open(output_path, "w") as output:
        ingest = cluster.spawn_cli(
            "ingest", directory, "--jobs", JOB_COUNT, stdout=output, stderr=subprocess.STDOUT, group=FIRST_GROUP_ID
        )
    poll_until(lambda: ingest.poll() is not None, TIMEOUT_S)
    print(output_path.read_text()[-1500:])
    exit_status, saved_count = ingest.poll(), len(fetch_title_names(cluster)) - 1
    assert exit_status == 0, f"saved_count={saved_count} and exit_status={exit_status}"


@pytest.mark.isolated
@pytest.mark.slow
def test_transfers_complete_on_slow_downlink(start_cluster):
    """Trigger: the command's downlink cannot carry its read-ahead (48 MiB, or the whole title) within the read timeout
    of 60 s. For a title over 48 MiB, that is any rate below about 7 Mbit/s for each concurrent export.
    Expected: a 32 MB title is exported over 2 Mbit/s within 215 s; its transfer needs 135 s.
    """
    link_mbit, export_timeout_s, client_group_id = 2, 215, 4321

    def limit_client_downlink():
        """Limits only the packets to connections that a process with client_group_id has opened."""
        for command in (
            "ip link set lo mtu 1500 gso_max_size 1500",
            "nft add table inet client",
            "nft add chain inet client output { type filter hook output priority 0 ; }",
            f"nft add rule inet client output meta skgid {client_group_id} ct mark set 1",
            "nft add rule inet client output ct mark 1 ct direction reply meta priority set 1:2",
            "tc qdisc add dev lo root handle 1: htb",
            f"tc class add dev lo parent 1: classid 1:2 htb rate {link_mbit}mbit quantum 1500",
            "tc qdisc add dev lo parent 1:2 pfifo limit 50",
        ):
            run_command(*command.split())

    limit_client_downlink()
    cluster = start_cluster(spares=0, gateways=0)
    film, output_directory = generate_film(cluster, "film.ts", 62, 4, 1), cluster.directory / "backups"
    ingest_title(cluster, "film", film)
    output_directory.mkdir()
    arguments = ("export", "film", "--backup", "-o", output_directory / "film.stripecast")
    export = cluster.spawn_cli(*arguments, group=client_group_id)
    poll_until(lambda: export.poll() is not None, export_timeout_s)
    exit_status = export.poll()
    written_bytes = sum(path.stat().st_size for path in output_directory.iterdir())
    link_bytes = int(re.search(rb"Sent (\d+)", run_command("tc", "-s", "class", "show", "dev", "lo"))[1])
    assert exit_status == 0, f"exit_status={exit_status} written_bytes={written_bytes} link_bytes={link_bytes}"


@pytest.mark.isolated
def test_transfers_complete_beside_hung_disk(start_cluster):
    """Expected: the ingest starts again and succeeds within 120 s; the disk counts as failed after 30 s and is
    replaced after 45 s.
    """
    cluster = start_cluster(gateways=0)
    move_data_to_loop_device(cluster, "node-1")
    data_directory, film = get_data_directory(cluster, "node-1"), generate_film(cluster, "film.ts", 28, 0.3, 1)
    assert data_directory.is_mount(), "data_directory is a mount point"
    ingest_title(cluster, "first", film)
    try:
        run_command("fsfreeze", "--freeze", data_directory)
        start_time = time.monotonic()
        result = cluster.attempt("ingest", film, "--title", "second", timeout_s=120)
        duration_s, redundancy = time.monotonic() - start_time, get_redundancy(cluster)
        log_events(cluster, 3)
    finally:
        run_command("fsfreeze", "--unfreeze", data_directory)
    assert (
        result.returncode == 0
    ), f"exit_status={result.returncode} after {duration_s:.0f} s, with redundancy={redundancy}"


def test_transfers_cover_concatenated_backups(start_cluster):
    """Trigger: `for title in a b; do stripecast export $title --backup -o -; done > library.stripecast`.
    Expected: `ingest library.stripecast` restores both titles, or fails, or names what it left out.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    backup_directory = cluster.directory / "backups"
    backup_directory.mkdir()
    for seed, title in enumerate("ab"):
        ingest_title(cluster, title, generate_film(cluster, "film.ts", 10, 0.3, seed))
        with open(backup_directory / "library.stripecast", "ab") as backup_file:
            backup_file.write(run_command(*cluster.make_command("export", title, "--backup", "-o", "-")))
        cluster.run("delete", title)
    result = cluster.attempt("ingest", backup_directory)
    titles = fetch_title_names(cluster)
    assert (
        titles == ["a", "b"] or result.returncode != 0 or bool(result.stderr)
    ), f"titles={titles}, exit status {result.returncode}, stderr={result.stderr!r}"


def test_transfers_keep_subtitles_of_backup(start_cluster):
    """Trigger: a title with a subtitle file is backed up. It is then saved again from the video alone, and the
    operator restores the backup to get the subtitles back.
    Expected: the title has the subtitles afterwards, or `ingest` fails or warns, as it does for a subtitle file.
    """

    def count_subtitle_tracks():
        return start_playback(cluster, "film").fetch_required_file("master.m3u8").count(b"TYPE=SUBTITLES")

    cluster = start_cluster(group_size=3, spares=0)
    film = generate_film(cluster, "film.mp4", 10, 0.3, 1)
    subtitle_path, backup_path = cluster.directory / "film.en.srt", cluster.directory / "film.stripecast"
    subtitle_path.write_text("1\n00:00:01,000 --> 00:00:03,000\nHello\n")
    cluster.run("ingest", film)
    assert count_subtitle_tracks() == 1, "the title has no subtitle track"
    cluster.run("export", "film", "--backup", "-o", backup_path)
    subtitle_path.unlink()
    cluster.run("ingest", film, "--replace")
    result = cluster.attempt("ingest", backup_path)
    track_count = count_subtitle_tracks()
    assert (
        track_count == 1 or result.returncode != 0 or bool(result.stderr)
    ), f"{track_count} tracks, exit status {result.returncode}, stdout={result.stdout!r}, stderr={result.stderr!r}"


def test_transfers_restore_title_with_dot(start_cluster):
    """Trigger: `export TITLE --backup -o NAME.stripecast` for the titles ".45" and "film", and then `ingest
    DIRECTORY`.
    Expected: both titles are restored, or the exit status is not 0.
    """
    titles = [".45", "film"]
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.mp4", 10, 0.2, 1)
    (backup_directory := cluster.directory / "backups").mkdir()
    for title in titles:
        ingest_title(cluster, title, film)
        cluster.run("export", title, "--backup", "-o", backup_directory / f"{title}.stripecast")
        cluster.run("delete", title)
    is_saved, _ = attempt_ingest(cluster, backup_directory)
    restored_titles = fetch_title_names(cluster)
    assert restored_titles == titles or not is_saved, f"titles={restored_titles} is_saved={is_saved}"


def test_transfers_continue_after_unreadable_directory(start_cluster):
    """The error does not name the subdirectory. If the test runs as root, ingest runs without the capabilities that
    override file permissions.
    Expected: both readable films are saved.
    """
    cluster = start_cluster(group_size=3, spares=0)
    for seed, name in enumerate(("alien", "zodiac"), 1):
        library = encode_noise(cluster, f"library/{name}.mp4", 2, seed).parent
    (library / "lost+found").mkdir(0)
    prefix = [] if os.geteuid() else ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
    result = subprocess.run(prefix + cluster.make_command("ingest", library), capture_output=True, text=True)
    assert "setpriv" not in result.stderr, result.stderr
    (library / "lost+found").rmdir()
    titles = fetch_title_names(cluster)
    assert titles == ["alien", "zodiac"], f"titles={titles} stderr={result.stderr!r}"
