"""A node that starts on the empty mount point of its unmounted disk rebuilds its slot onto the parent file system.

Expected: it writes no layer file there. It may refuse to start. A mount point check in the packaged systemd unit or
node configuration also passes.
--control: the disk stays mounted.
"""
import re
import time
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, run_command

enter_private_namespaces()
for path in [*Path("packaging/systemd").rglob("*"), *Path("packaging").rglob("node*.toml")]:
    if path.is_file() and (match := re.search(r"(?im)^[^#;\n]*mount_?point.*", path.read_text())):
        exit_with_result(True, "a mount point check", f"{match[0]} in {path}")

with LocalCluster("--gateways", 0) as cluster:
    data_directory = cluster.move_data_to_tmpfs("node-1")
    cluster.ingest_title("film", cluster.generate_film("film.ts", 16, 1, 1))
    cluster.stop_cluster()
    if not IS_CONTROL:
        run_command("umount", data_directory)
    cluster.start_cluster(check=False)
    cluster.wait_for_catalog()
    time.sleep(20)  # Longer than spare_delay_s.
    parent_device = data_directory.parent.stat().st_dev
    file_count = sum(path.stat().st_dev == parent_device for path in data_directory.rglob("*.layer*"))
exit_with_result(file_count == 0, "0 layer files of node-1 on the parent file system", file_count)
