"""`groups drain --wait` never ends if the target has space for a replica's mean share, but not for its largest.

Two groups of four. Group 0 holds a title whose largest share on a slot exceeds the mean share. The disks of group 1
have other files, and free space between those two sizes.
Expected: `groups drain 0 --wait` exits within 40 s, with 1 and the obstacle.
--control: those disks have less free space than the mean share, which the planner sees.
"""
import os
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result
from local_cluster import log_message, run_command

enter_private_namespaces()
with LocalCluster("--groups", 2, "--group-size", 4, "--spares", 0, "--gateways", 0) as cluster:
    small_disks = cluster.list_group_nodes(1)
    cluster.stop_cluster()
    for name in small_disks:
        directory, backup = cluster.directory / "data" / name, cluster.directory / f"{name}-backup"
        directory.rename(backup)
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=64m", "none", directory)
        cluster.mount_points.append(directory)
        run_command("cp", "-a", f"{backup}/.", directory)
    cluster.start_cluster()
    cluster.wait_for_redundancy(2)
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 8, 10, 1))
    check_setup(cluster.list_replica_groups("film") == [0], "the title is not in group 0")
    shares = [
        sum(path.stat().st_size for path in (cluster.directory / "data" / name).glob("replicas/*.layer0"))
        for name in cluster.list_group_nodes(0)
    ]
    mean_share = sum(shares) // len(shares)
    free_bytes = mean_share // 2 if IS_CONTROL else (mean_share + max(shares)) // 2 + 300_000
    log_message(f"shares={shares} free_bytes={free_bytes}")
    for name in small_disks:
        directory = cluster.directory / "data" / name
        space = os.statvfs(directory)
        reserve_bytes = space.f_blocks * space.f_frsize // 10
        (directory / "other-data").write_bytes(bytes(space.f_bavail * space.f_frsize - reserve_bytes - free_bytes))
    time.sleep(6)
    result = cluster.run_cli("groups", "drain", 0, "--wait", timeout_s=40)
    logs = "".join(path.read_text() for path in cluster.directory.glob("logs/headend-*.log"))
    failures = [line for line in logs.splitlines() if "cannot copy replica" in line]
    log_message(failures[-1:], cluster.call_api("GET", "/v1/catalog")[1]["groups"])
exit_with_result(
    result.returncode in (0, 1),
    "an exit within 40 s",
    f"{result.stdout}{result.stderr}, {len(failures)} refused copies",
)
