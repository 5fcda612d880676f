"""`titles prepare` never ends if the group has space for a layer, but one of its disks has not.

Eight disks of 32 MiB hold titles with units of about 2 MB. The placement is random, so a run can pass by chance.
Expected: each command exits within 20 s.
--control: the disks are nearly empty.
"""
import shutil

from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, run_command

enter_private_namespaces()
with LocalCluster("--spares", 0, "--gateways", 0, "--link-mbit", 100) as cluster:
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
    film = cluster.generate_film("film.mp4", 12, 7.5, 1)
    for index in range(5 if IS_CONTROL else 16):
        if cluster.run_cli("ingest", film, "--title", f"film-{index}").returncode != 0:
            break
    statuses = [
        cluster.run_cli("titles", "prepare", f"film-{index}", "--viewers", 100000, timeout_s=20).returncode
        for index in range(5)
    ]
exit_with_result(max(statuses) <= 1, "exit statuses of 0 or 1", statuses)
