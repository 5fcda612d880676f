"""One flipped bit in identity.json keeps a node from starting, so its group has no redundancy until an operator acts.

Expected: the node starts, with its data or as an empty disk, and the group is fully redundant within 45 s.
--control: the bit is flipped in group.config.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.2, 1))
    cluster.kill_processes("node-0")
    path = cluster.directory / "data/node-0" / ("group.config" if IS_CONTROL else "identity.json")
    content = bytearray(path.read_bytes())
    content[0] ^= 1
    path.write_bytes(content)
    cluster.start_processes("node-0")
    time.sleep(5)
    is_redundant = wait_until(lambda: [group["redundancy"] for group in cluster.get_status()["groups"]] == ["full"], 40)
    last_log_line = (cluster.directory / "logs/node-0.log").read_text().splitlines()[-1]
    actual = "the same" if is_redundant else f"exit_status={cluster.children[-1].poll()} of node-0: {last_log_line}"
exit_with_result(is_redundant, "full redundancy", actual)
