"""A rebuild must make progress at peak load while a minority of the viewers keeps seeking.

A group is filled by 36 viewers that each seek once a second, and by viewers that only play. One node dies, and a spare
takes its slot. docs/storage.md promises the rebuild 9% of the link; the script requires a third of that over 20 s.
With --control, the 36 viewers do not seek.
"""
import json
import re
import subprocess
import time

from local_cluster import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
    run_command,
    send_request,
    wait_until,
)

LINK_MBIT = 30
MEASUREMENT_S = 20
MIN_LINK_SHARE = 0.03


def write_scenario(cluster, name, viewer_count, seeks_per_minute):
    """Returns the arguments of stripecast-load for the scenario."""
    path = cluster.directory / f"{name}.json"
    path.write_text(
        json.dumps(
            {
                "name": name,
                "seed": 7,
                "duration_s": 120,
                "events": [],
                "expect": {},
                "cluster": {"groups": 1, "group_size": 8, "spares": 1, "headends": 1, "link_mbit": LINK_MBIT},
                "library": {"titles": 8, "duration_s": [500, 600], "bitrate_mbit": [0.9, 1.1], "vbr_peak_ratio": 1.5},
                "viewers": {
                    "count": viewer_count,
                    "ramp_s": 4,
                    "zipf_exponent": 0.5,
                    "session_mean_s": 6000,
                    "seeks_per_minute": seeks_per_minute,
                    "pauses_per_minute": 0,
                    "slow_fraction": 0,
                },
            }
        )
    )
    return [path, "--headend", f"http://{cluster.headend_addresses[0]}", "--token-file", cluster.directory / "token"]


def read_rebuilt_bytes(cluster, name):
    _, metrics = send_request(cluster.read_config(name)["http_listen"], "GET", "/metrics")
    return float(re.search(rb"(?m)^stripecast_rebuild_bytes_total (\S+)", metrics)[1])


with LocalCluster("--link-mbit", LINK_MBIT, "--gateways", 0, "--set", "headend.spare_delay_s=2") as cluster:
    (cluster.directory / "token").write_text(cluster.token)
    loads = [
        write_scenario(cluster, "seeking", 36, 0 if IS_CONTROL else 60),
        write_scenario(cluster, "playing", 130, 0),
    ]
    run_command(BINARY_DIRECTORY / "stripecast-load", "ingest", *loads[0])
    [spare] = [node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "spare"]
    for arguments in loads:
        command = [BINARY_DIRECTORY / "stripecast-load", "play", *arguments, "-o", arguments[0].with_suffix(".log")]
        cluster.children.append(subprocess.Popen(command))
    time.sleep(8)
    cluster.kill_processes(cluster.list_group_nodes(0)[0])
    wait_until(lambda: spare in cluster.list_group_nodes(0), 20, "assignment of the spare")
    time.sleep(4)
    first_byte_count = read_rebuilt_bytes(cluster, spare)
    time.sleep(MEASUREMENT_S)
    rebuild_mbit = (read_rebuilt_bytes(cluster, spare) - first_byte_count) * 8e-6 / MEASUREMENT_S
    group = cluster.get_status()["groups"][0]
    log_message({key: group[key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")})
    check_setup(all(child.poll() is None for child in cluster.children), "both load processes are running")
    exit_with_result(
        group["redundancy"] == "full" or rebuild_mbit >= MIN_LINK_SHARE * LINK_MBIT,
        f"rebuild_mbit >= {MIN_LINK_SHARE * LINK_MBIT:.1f}",
        f"rebuild_mbit={rebuild_mbit:.2f}",
    )
