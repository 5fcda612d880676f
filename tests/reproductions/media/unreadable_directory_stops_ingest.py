"""One unreadable subdirectory, such as the lost+found of a mounted disk, makes a directory ingest save nothing.

The error does not name the subdirectory. If the script runs as root, ingest runs without the capabilities that
override file permissions.
Expected: both readable films are saved.
--control: lost+found is readable.
"""
import os
import subprocess

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import create_cluster, encode_noise

with create_cluster() as cluster:
    for seed, name in enumerate(("alien", "zodiac"), 1):
        library = encode_noise(cluster, f"library/{name}.mp4", 2, seed).parent
    (library / "lost+found").mkdir(0o700 if IS_CONTROL else 0)
    prefix = [] if os.geteuid() else ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
    result = subprocess.run(prefix + cluster.build_command("ingest", library), capture_output=True, text=True)
    check_setup("setpriv" not in result.stderr, result.stderr)
    (library / "lost+found").rmdir()
    titles = cluster.list_titles()
exit_with_result(titles == ["alien", "zodiac"], "2 titles", f"titles={titles} stderr={result.stderr!r}")
