"""A viewer that vanishes gets no `stream_ended` record if its group's owner restarts in the next 40 s.

Expected: "Each stream leaves a log record when it ends" (docs/monitoring.md), with `end` = `lost`.
--control: the owner does not restart.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result, wait_until


def has_record():
    lines = "".join(path.read_text() for path in cluster.directory.glob("logs/*.log")).splitlines()
    return any("stream_ended" in line and stream_id in line for line in lines)


with LocalCluster("--headends", 3, "--gateways", 0, "--group-size", 5) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 60, 0.2, 1))
    player = Player(cluster, "film")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    time.sleep(12)
    player.process.kill()
    time.sleep(2)
    if not IS_CONTROL:
        owner = cluster.get_status()["groups"][0]["owner"]
        cluster.kill_processes(owner)
        cluster.start_processes(owner)
    is_logged = bool(wait_until(has_record, 55, interval_s=1))
exit_with_result(is_logged, f"a stream_ended record of {stream_id}", "one" if is_logged else "none within 55 s")
