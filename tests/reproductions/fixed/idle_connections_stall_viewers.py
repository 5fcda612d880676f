"""Idle connections without a ticket to two nodes stall admitted viewers. The nodes' RLIMIT_NOFILE is lowered to 1024.

Expected: no viewer stalls or fails.
--control: no idle connection is opened.
"""
import contextlib
import resource
import socket
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result

CONNECTIONS_PER_NODE = 0 if IS_CONTROL else 2200
NODE_NAMES = ("node-0", "node-1")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with LocalCluster("--spares", 0, "--gateways", 0) as cluster, contextlib.ExitStack() as connections:
    film = cluster.generate_film("film.ts", 60, 0.3, 1)
    players = []
    for index in range(24):
        cluster.ingest_title(f"film-{index}", film)
        players.append(Player(cluster, f"film-{index}"))
    for player in players:
        player.wait_for_event("unit")
    time.sleep(3)
    ports = [int(cluster.read_config(name)["viewer_listen"].split(":")[1]) for name in NODE_NAMES]
    for name in NODE_NAMES:
        resource.prlimit(cluster.get_process_id(name), resource.RLIMIT_NOFILE, (1024, 1024))
    for port in ports * CONNECTIONS_PER_NODE:
        connection = connections.enter_context(socket.socket())
        connection.setblocking(False)
        connection.connect_ex(("127.0.0.1", port))
    time.sleep(22)
    stalled_count = sum(player.has_stall_or_error() for player in players)
exit_with_result(stalled_count == 0, "0 stalled viewers", f"{stalled_count} of {len(players)}")
