"""A position is kept for 30 days, in the archive and through a power loss.

A stream stops at 31 s. The wall clock of every process then advances by 30 days, all restart, and each node gets an
empty position directory in turn, so that only a catch-up of records of that age can keep the position.
Expected: the account's list and a resume have the position.
--control: the clock does not advance.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from streams_support import LinkPlayback, list_account, sign_link
from wall_clock import install_wall_clock

set_clock_offset = install_wall_clock()
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    node_names = cluster.list_group_nodes(0)
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    playback = LinkPlayback(cluster, sign_link(cluster, title="film", account="customer"))
    playback.report_position(31, "stopped")
    time.sleep(2)
    cluster.kill_processes("gateway-0", "headend-0", *node_names)
    set_clock_offset(0 if IS_CONTROL else 30 * 86400)
    cluster.start_processes("headend-0", *node_names)
    stream_path = f"/v1/streams/{playback.stream_id}"
    for name in node_names:
        wait_until(lambda: cluster.call_api("GET", stream_path)[0] in (200, 404), 20, "answer to a lookup")
        cluster.kill_processes(name)
        shutil.rmtree(cluster.directory / "data" / name / "positions")
        cluster.start_processes(name)
        wait_until(lambda: any((cluster.directory / "data" / name).glob("positions/log-*")), 20, "a position log")
        time.sleep(2)
        cluster.wait_for_redundancy(1)
    wait_until(lambda: cluster.call_api("GET", stream_path)[0] in (200, 404), 20, "answer to a lookup")
    positions_s = [stream["position_s"] for stream in list_account(cluster, "customer", "positions")]
    positions_s.append(cluster.call_api("POST", f"{stream_path}/resume")[1].get("start_s"))
exit_with_result(
    len(positions_s) == 2 and all(28 <= (position_s or 0) <= 31 for position_s in positions_s),
    "a listed and a resumed position from 28 to 31 s",
    f"positions_s={positions_s}",
)
