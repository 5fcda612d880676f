"""A head-end with a correct clock must admit viewers after an earlier owner of the group had a wrong one.

The head-end runs with its wall clock 30 years ahead and admits five streams of one title. It then restarts with the
correct time, three times. With --control, its clock is always correct.
"""
import os
import resource
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, run_command, wait_until

OFFSET_S = 0 if IS_CONTROL else 30 * 365 * 86400
ADDRESS_SPACE_LIMIT = 32 << 30  # Protects a host that would grant the allocation of over 100 GB.


def admit_stream(cluster):
    return cluster.call_api("POST", "/v1/streams", {"title": "film"})


with LocalCluster("--link-mbit", 30, "--spares", 0, "--gateways", 0) as cluster:
    library = cluster.directory / "wall_clock_offset.so"
    run_command(
        "g++", "-shared", "-fPIC", f"-DOFFSET_S={OFFSET_S}", "-o", library, "tests/support/wall_clock_offset.cc"
    )
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 1, 1))
    cluster.kill_processes("headend-0")
    os.environ["LD_PRELOAD"] = str(library)
    cluster.start_processes("headend-0")
    del os.environ["LD_PRELOAD"]
    for _ in range(5):
        wait_until(lambda: admit_stream(cluster)[0] == 200, 20, "admission with the wrong clock")
    exit_statuses = []
    for _ in range(3):
        cluster.kill_processes("headend-0")
        cluster.start_processes("headend-0")
        process = cluster.children[-1]
        resource.prlimit(process.pid, resource.RLIMIT_AS, (ADDRESS_SPACE_LIMIT, ADDRESS_SPACE_LIMIT))
        wait_until(lambda: admit_stream(cluster)[0] == 200 or process.poll() is not None, 15, "admission or exit")
        time.sleep(0.5)
        exit_statuses.append(process.poll())
    last_line = (cluster.directory / "logs/headend-0.log").read_text().splitlines()[-1]
    exit_with_result(
        exit_statuses == [None] * 3,
        "three admissions and no exit",
        f"exit_statuses={exit_statuses} last_log_line={last_line!r}",
    )
