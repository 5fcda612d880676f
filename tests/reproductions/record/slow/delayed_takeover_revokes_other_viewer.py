"""A gateway's takeover that a paused head-end runs late restarts a stopped stream, and max_streams revokes another
viewer.

An account may play two streams. Its television plays one, and its phone a second through the gateway. The gateway
restarts while a head-end that owns no group is paused, and takes the playback over through the other head-end. The
phone reports `stopped` and starts another film. The head-end continues. The account never had more than two viewers.
Expected: the television plays on.
--control: no head-end is paused.
"""
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, check_setup, exit_with_result, send_request, wait_until
from streams_support import LinkPlayback, list_account, look_up_stream, sign_link

with LocalCluster("--spares", 0, "--headends", 2) as cluster:
    film = cluster.generate_film("film.mp4", 60, 0.2, 1)
    for title in ("film", "episode"):
        cluster.ingest_title(title, film)
    time.sleep(2)
    paused_index = int(cluster.get_status()["groups"][0]["owner"] == "headend-0")
    paused_name = f"headend-{paused_index}"
    del cluster.headend_addresses[paused_index]
    television = Player(cluster, "film", "--account", "customer-17", "--max-streams", 2)
    television.wait_for_event("unit")
    episode = LinkPlayback(cluster, sign_link(cluster, title="episode", account="customer-17", max_streams=2))
    episode.fetch_required_file("0/0/0.m4s")
    episode.report_position(1, "playing")
    if not IS_CONTROL:
        cluster.signal_process(paused_name, signal.SIGSTOP)
    # A gateway begins with a random head-end. A takeover that takes 1 s has tried the paused one.
    for _ in range(8):
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")
        wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0], 10, "start of the gateway")
        start_time = time.monotonic()
        episode.fetch_required_file("0/0/1.m4s")
        if time.monotonic() - start_time > 0.9:
            break
    else:
        check_setup(IS_CONTROL, "no takeover has tried the paused head-end")
    episode.report_position(3, "stopped")
    wait_until(
        lambda: look_up_stream(cluster, episode.stream_id)["state"] == "stopped", 5, "end of the episode's stream"
    )
    LinkPlayback(cluster, sign_link(cluster, title="film", account="customer-17", max_streams=2)).fetch_required_file(
        "0/0/0.m4s"
    )
    time.sleep(1)
    check_setup(
        len(list_account(cluster, "customer-17", "streams")) == 2 and not television.list_events("error"), "two streams"
    )
    cluster.signal_process(paused_name, signal.SIGCONT)
    wait_until(lambda: television.list_events("error"), 5)
    errors = television.list_events("error")
    episode_state = look_up_stream(cluster, episode.stream_id)["state"]
exit_with_result(
    not errors, "no error of the television", f"errors={errors}, and the stopped stream is {episode_state}"
)
