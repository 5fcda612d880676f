"""A deposed owner that wakes from a pause overwrites acknowledged positions with those that it read before the pause.

Thirty playbacks stop at 101 s, and a drain moves their title to the other group. The owner of their home group pauses
while they are being resumed. The resumes succeed through the other head-end, and each player seeks back to 11 s and
stops. The paused head-end then wakes.
The pause must begin during a resume's read. One node is therefore paused for 50 ms, which prolongs the reads, and the
sequence is tried up to three times.
Expected: every stream's position is 8 or 10 s.
--control: the paused head-end is killed instead of continued.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin

from history_support import find_distinct_owners
from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, log_message, send_request, wait_until


def resume_playback(playback, link_path):
    def request_url():
        body = {"stream_id": playback.stream_id}
        return send_request(playback.address, "POST", link_path + "playbacks", body, timeout_s=60)[1].get("url")

    playback.path = urljoin(link_path, wait_until(request_url, 60, "resume", 0.5))


def run_attempt(cluster, title):
    """Returns the final positions in seconds."""
    owners = wait_until(lambda: find_distinct_owners(cluster), 30, "one group for each head-end")
    [home_group] = cluster.list_replica_groups(title)
    playbacks = [Playback(cluster, title) for _ in range(30)]
    link_paths = [cluster.sign_link(title) for _ in playbacks]
    for playback in playbacks:
        playback.report_position(101, "stopped")
    cluster.run_cli("groups", "drain", home_group, "--wait", check=True)
    cluster.run_cli("groups", "drain", home_group, "--cancel", check=True)
    slow_node = cluster.list_group_nodes(home_group)[0]
    cluster.signal_process(slow_node, signal.SIGSTOP)
    with ThreadPoolExecutor(len(playbacks)) as executor:
        resumes = []
        for index, arguments in enumerate(zip(playbacks, link_paths)):
            resumes.append(executor.submit(resume_playback, *arguments))
            time.sleep(0.002)
            if index == 20:
                cluster.signal_process(owners[home_group], signal.SIGSTOP)
                cluster.signal_process(slow_node, signal.SIGCONT)
    for playback, resume in zip(playbacks, resumes):
        resume.result()
        playback.report_position(11, "seeking")
        playback.report_position(11, "stopped")
    if IS_CONTROL:
        cluster.kill_processes(owners[home_group])
        cluster.start_processes(owners[home_group])
    cluster.signal_process(owners[home_group], signal.SIGCONT)
    time.sleep(8)
    paths = [f"/v1/streams/{playback.stream_id}" for playback in playbacks]
    return [round(wait_until(lambda: cluster.call_api("GET", path)[1].get("position_s"), 20, path)) for path in paths]


with LocalCluster("--groups", 2, "--headends", 2, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 0.2, 1))
    for attempt in range(3):
        wrong_positions_s = [position_s for position_s in run_attempt(cluster, "film") if position_s not in (8, 10)]
        log_message(f"attempt={attempt} wrong_positions_s={wrong_positions_s}")
        if wrong_positions_s:
            break
exit_with_result(not wrong_positions_s, "every position at 8 or 10 s", f"wrong_positions_s={wrong_positions_s}")
