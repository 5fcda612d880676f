"""A directory of 13 titles of 20 MB is saved with --jobs 13 into a full group of three nodes with 10 Mbit/s. No fault.

The uploads to each node cross a link of 10 Mbit/s. Each node gets 130 MB, which takes 520 s at the lowest paced rate.
Expected: the ingest exits with status 0 within 540 s. The script takes up to 10 min, because of a timeout of 300 s.
--control: the group has no viewers.
"""
import subprocess
import time

from delivery_support import FIRST_GROUP_ID, TimedPlayer, encode_constant_rate_film, pad_fragments, run_nft
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    run_command,
    wait_until,
)

LINK_MBIT, JOB_COUNT, TITLE_MB, TIMEOUT_S = 10, 13, 20, 540


def limit_upload_rates(cluster):
    run_command("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1, "txqueuelen", 1000)
    run_command("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    run_nft("table inet links { chain output { type filter hook output priority 0; }; }")
    for index, name in enumerate(cluster.list_group_nodes(0), 1):
        run_command(*f"tc class add dev lo parent 1: classid 1:{index} htb rate {LINK_MBIT}mbit quantum 1514".split())
        port = cluster.read_config(name)["listen"].rsplit(":", 1)[1]
        match = f"meta skgid {FIRST_GROUP_ID} tcp dport {port}"
        run_nft(f'add rule inet links output {match} meta priority set "1:{index}"')


enter_private_namespaces()
with LocalCluster("--spares", 0, "--gateways", 0, "--group-size", 3, "--link-mbit", LINK_MBIT) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", 700, 0.02, gop_s=2)
    pad_fragments(film, dict.fromkeys(range(350), 125_000))
    cluster.ingest_title("film", film)
    new_film = encode_constant_rate_film(cluster, "new.mp4", 2 * TITLE_MB, 0.02, gop_s=2)
    pad_fragments(new_film, dict.fromkeys(range(TITLE_MB), 1_000_000))
    directory = cluster.directory / "library"
    directory.mkdir()
    for index in range(JOB_COUNT):
        (directory / f"new-{index}.mp4").hardlink_to(new_film)
    limit_upload_rates(cluster)
    players = []
    for index in range(0 if IS_CONTROL else 42):  # The group refuses those that do not fit.
        players.append(TimedPlayer(cluster, "film", "--from", 2 * index))
        time.sleep(0.15)
    time.sleep(8)
    log_message(f"viewer_count={sum(bool(player.list_events('unit')) for player in players)}")
    output_path = cluster.directory / "ingest.out"
    with open(output_path, "w") as output:
        ingest = cluster.spawn_cli(
            "ingest", directory, "--jobs", JOB_COUNT, stdout=output, stderr=subprocess.STDOUT, group=FIRST_GROUP_ID
        )
    wait_until(lambda: ingest.poll() is not None, TIMEOUT_S)
    log_message(output_path.read_text()[-1500:])
    exit_status, saved_count = ingest.poll(), len(cluster.list_titles()) - 1
exit_with_result(
    exit_status == 0, f"{JOB_COUNT} saved titles", f"saved_count={saved_count} and exit_status={exit_status}"
)
