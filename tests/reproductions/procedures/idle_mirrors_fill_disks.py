"""Mirror layers that nobody needs are never reclaimed from full disks, so they block every ingest.

Eight disks of 32 MiB hold 16 titles. Two are prepared for a premiere and released. No viewer exists, and
`reclaim_delay_s` is 1. Titles and parity leave enough space for a 17th title.
Expected: its ingest succeeds within 15 s.
--peak: viewers fill the group and leave, instead of the preparations.
--control: no title is prepared.
"""
import shutil
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, log_message
from local_cluster import run_command, wait_until

enter_private_namespaces()
settings = ["--set", "headend.catalog.reclaim_delay_s=1", "--set", "headend.admission.reconnect_grace_s=4"]
with LocalCluster("--spares", 0, "--gateways", 0, "--link-mbit", 100, *settings) as cluster:
    names = cluster.list_group_nodes(0)
    cluster.stop_cluster()
    for name in names:
        directory, backup = cluster.directory / "data" / name, cluster.directory / f"{name}-backup"
        directory.rename(backup)
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=32m", "none", directory)
        cluster.mount_points.append(directory)
        shutil.copytree(backup, directory, dirs_exist_ok=True)
    cluster.start_cluster()
    cluster.wait_for_redundancy(1)
    film = cluster.generate_film("film.mp4", 56, 1.6, 1)
    for index in range(16):
        cluster.ingest_title(f"film-{index}", film)
    log_message(cluster.run_cli("catalog", "summary").stdout)
    if "--peak" in sys.argv and not IS_CONTROL:
        for index in range(4):
            cluster.fill_group(f"film-{index}", 50)
            wait_until(lambda: cluster.get_status()["groups"][0]["admitted_viewers"] == 0, 20, "end of the peak")
    elif not IS_CONTROL:
        for title in ("film-0", "film-1"):
            log_message(cluster.run_cli("titles", "prepare", title, "--viewers", 100000).stderr.strip())
            cluster.run_cli("titles", "release", title, check=True)
    time.sleep(2)
    results = []

    def is_saved():
        results.append(cluster.run_cli("ingest", film, "--title", "new"))
        return results[-1].returncode == 0

    is_fixed = wait_until(is_saved, 15, interval_s=2)
    log_message(cluster.run_cli("catalog", "summary").stdout)
exit_with_result(is_fixed, "a saved title", results[-1].stdout + results[-1].stderr)
