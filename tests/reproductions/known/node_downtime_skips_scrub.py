"""Replicas whose scrub is due while their node is down are not verified in that period, although the node is idle
afterwards.

scrub_interval_s is 60. One byte of each of 30 replicas on node-0 is corrupted, and the node is down for the next 25 s.
Expected: all are repaired 70 s after the corruption, which allows for the scheduler's step of 7.5 s.
--control: the node keeps running.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, sleep_until

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0, "--set", "node.scrub_interval_s=60") as cluster:
    film = cluster.generate_film("film.mp4", 10, 0.2, 1)
    for index in range(30):
        cluster.ingest_title(f"film-{index}", film)
    contents = {path: path.read_bytes() for path in (cluster.directory / "data/node-0/replicas").glob("*.layer0")}
    check_setup(len(contents) == 30, f"file_count={len(contents)}")
    for path, content in contents.items():
        with open(path, "r+b") as replica_file:
            replica_file.seek(100)
            replica_file.write(bytes([content[100] ^ 1]))
    corruption_time = time.monotonic()
    if not IS_CONTROL:
        cluster.kill_processes("node-0")
        time.sleep(25)
        cluster.start_processes("node-0")
    sleep_until(corruption_time + 70)
    corrupt_count = sum(path.read_bytes() != content for path, content in contents.items())
exit_with_result(corrupt_count == 0, "corrupt_count=0 of 30 replicas", f"corrupt_count={corrupt_count}")
