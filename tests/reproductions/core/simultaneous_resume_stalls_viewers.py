"""Admitted viewers that start at one position at the same time may wait for their first frame, but must not stall.

No node is faulty. A backend admits the viewers of a premiere over 15 s, and their players then all start with
`play --resume`; a short pause of the head-end aligns those requests. The film's first 8 s have a tenth of its later
bitrate, like an opening logo. With --control, the players start at the intervals of their admissions.
"""
import signal
import time

from delivery_support import TimedPlayer, encode_constant_rate_film, pad_fragments, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message

CROWD_SIZE = 70
ADMISSION_INTERVAL_S = 0.22
FIRST_LARGE_UNIT = 4

with LocalCluster("--link-mbit", 20, "--spares", 0, "--gateways", 0) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", 100, 0.1, 2)
    pad_fragments(film, {index: 250_000 for index in range(FIRST_LARGE_UNIT, 50)})
    cluster.ingest_title("premiere", film)
    stream_ids = []
    for _ in range(CROWD_SIZE):
        status, content = cluster.call_api("POST", "/v1/streams", {"title": "premiere", "has_prefix_xor": True})
        stream_ids += [content["stream_id"]] if status == 200 else []
        time.sleep(ADMISSION_INTERVAL_S)
    group = cluster.get_status()["groups"][0]
    log_message({key: group[key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")})
    check_setup(stream_ids, "an admitted viewer")
    players = []
    if not IS_CONTROL:
        cluster.signal_process("headend-0", signal.SIGSTOP)
    for stream_id in stream_ids:
        players.append(TimedPlayer(cluster, "--resume", stream_id))
        time.sleep(ADMISSION_INTERVAL_S if IS_CONTROL else 0)
    time.sleep(1.5)
    cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(25)
    check_setup(all(player.list_events("unit") for player in players), "a first frame for each viewer")
    stalled_count, text = summarize_stalls(players)
    exit_with_result(stalled_count == 0, "no stall", text)
