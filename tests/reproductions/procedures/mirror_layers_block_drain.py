"""A drain never ends if the target has space for a title, but not for the title's idle mirror layers.

Two groups of eight have disks of 15.5 MiB. Group 0 is full, and group 1 holds one title, which is prepared and
released. A deletion gives group 0 the space for that title and its parity. No viewer exists, and
`reclaim_delay_s` is 1.
Expected: `groups drain 1 --wait` exits 0 within 25 s.
--control: the title is not prepared.
"""
import shutil

from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result
from local_cluster import log_message, run_command

enter_private_namespaces()
with LocalCluster(
    "--groups", 2, "--spares", 0, "--gateways", 0, "--set", "headend.catalog.reclaim_delay_s=1"
) as cluster:
    names = cluster.list_group_nodes(0) + cluster.list_group_nodes(1)
    cluster.stop_cluster()
    for name in names:
        directory, backup = cluster.directory / "data" / name, cluster.directory / f"{name}-backup"
        directory.rename(backup)
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=15872k", "none", directory)
        cluster.mount_points.append(directory)
        shutil.copytree(backup, directory, dirs_exist_ok=True)
    cluster.start_cluster()
    cluster.wait_for_redundancy(2)
    film = cluster.generate_film("film.mp4", 168, 0.5, 1)
    cluster.run_cli("groups", "drain", 1, "--wait", check=True)
    for index in range(8):
        cluster.ingest_title(f"film-{index}", film)
    cluster.run_cli("groups", "drain", 1, "--cancel", check=True)
    cluster.ingest_title("premiere", film)
    check_setup(cluster.list_replica_groups("premiere") == [1], "the premiere is not in group 1")
    if not IS_CONTROL:
        log_message(cluster.run_cli("titles", "prepare", "premiere", "--viewers", 100000).stdout)
        cluster.run_cli("titles", "release", "premiere", check=True)
    cluster.run_cli("delete", "film-0", check=True)
    result = cluster.run_cli("groups", "drain", 1, "--wait", timeout_s=25)
    log_message(cluster.run_cli("catalog", "summary").stdout)
exit_with_result(result.returncode == 0, "an empty group", result.stdout + result.stderr)
