"""A group's owner that is cut off from etcd and the other head-end admits a viewer after the title's acknowledged
deletion.

The isolated head-end still reaches the nodes, and clients reach it. Requires root and nftables.
Expected: a viewer that starts after the deletion gets no data.
--control: there is no partition.
"""
import functools
import subprocess
import time
from unittest import mock

from known_support import get_port, list_owners
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result
from local_cluster import format_response, run_command, send_request, wait_until

EXPECTED = "played_bytes=0 for a viewer that starts after the deletion"
ISOLATED_GROUP_ID = 4321  # The Unix group of the sockets of headend-0.


def isolate_headend(cluster):
    configs = [cluster.read_config(f"headend-{index}") for index in range(2)]
    own_port, peer_port = (get_port(config["listen"]) for config in configs)
    etcd_port = get_port(configs[0]["etcd"]["endpoints"][0])
    run_command(
        "nft",
        "add table inet faults; add chain inet faults output { type filter hook output priority 0; };"
        f"add rule inet faults output meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {etcd_port}, {peer_port} }} drop;"
        f"add rule inet faults output meta skgid != {ISOLATED_GROUP_ID} tcp dport {own_port} drop",
    )


enter_private_namespaces()
with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--headends", 2) as cluster:
    film = cluster.generate_film("film.mp4", 10, 0.2, 1)
    for title in ("first", "second"):
        cluster.ingest_title(title, film)
    cluster.kill_processes("headend-0")
    with mock.patch("subprocess.Popen", functools.partial(subprocess.Popen, group=ISOLATED_GROUP_ID)):
        cluster.start_processes("headend-0")
    time.sleep(10)
    wait_until(lambda: len(set(list_owners(cluster))) == 2, 30, "one group for each head-end")
    group = list_owners(cluster).index("headend-0")
    [title] = [title for title in ("first", "second") if cluster.list_replica_groups(title) == [group]]
    if not IS_CONTROL:
        isolate_headend(cluster)
    response = send_request(cluster.headend_addresses[1], "DELETE", f"/v1/titles/{title}", None, cluster.token)
    if response[0] != 200:
        exit_with_result(not IS_CONTROL, EXPECTED, f"no deletion: {format_response(*response)}")
    output_path = cluster.directory / "played.mp4"
    result = cluster.run_cli("--headend", f"http://{cluster.headend_addresses[0]}", "play", title, "-o", output_path)
    played_bytes = output_path.stat().st_size if output_path.exists() else 0
exit_with_result(played_bytes == 0, EXPECTED, f"played_bytes={played_bytes} exit_status={result.returncode}")
