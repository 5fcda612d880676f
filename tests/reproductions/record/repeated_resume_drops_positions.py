"""A viewer that starts from a repeated numbered resume has its positions dropped, including an acknowledged seek.

The backend resumes with a client_id and sequence. The player seeks twice and crashes, and the backend repeats that
request for the restarted player, which seeks back to 20 s and plays.
Expected: a resume starts at the unit that was playing, or one earlier.
--same-grant: the player instead destroys its Viewer and starts another from the grant that it holds.
--control: the second request has the next sequence.
"""
import sys
import time

from backend_support import start_backend, start_player
from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result

sequence = 1


def number_resume(path, body):
    if path.endswith("/resume"):
        body.update(client_id="0000000000000007", sequence=sequence)


with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 200, 0.2, 1))
    stream_id = cluster.call_api("POST", "/v1/streams", {"title": "film", "has_prefix_xor": True})[1]["stream_id"]
    backend_address = start_backend(cluster, number_resume)
    player = start_player(cluster, backend_address)
    player.send_commands(f"resume {stream_id}")
    player.wait_for_event("unit")
    for seek_count, position_s in enumerate((100, 160), 1):
        player.send_commands(f"seek {position_s}")
        player.wait_for_event("durable", seek_count)
    time.sleep(1)
    if "--same-grant" in sys.argv and not IS_CONTROL:
        player.send_commands("destroy start")
        player.wait_for_event("opened", 2)
    else:
        player.process.kill()
        sequence += IS_CONTROL
        player = start_player(cluster, backend_address)
        player.send_commands(f"resume {stream_id}")
        player.wait_for_event("unit")
    durable_count = len(player.list_events("durable"))
    player.send_commands("seek 20")
    player.wait_for_event("durable", durable_count + 1)
    time.sleep(7)
    player.process.kill()
    player.process.wait()
    last_index = player.list_events("unit")[-1]["index"]
    resumed_index = Player(cluster, "--resume", stream_id).wait_for_event("unit")["index"]
exit_with_result(
    resumed_index in (last_index - 1, last_index),
    f"a resume at unit {last_index - 1} or {last_index}",
    f"a resume at unit {resumed_index}",
)
