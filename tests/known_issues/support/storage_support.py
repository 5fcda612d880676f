"""Shared code of the scripts in storage/."""

import json
import shutil
import time

from tests.known_issues.support.local_cluster import check_setup, log_message, wait_until
from tests.support.disks import get_data_directory


def get_node(cluster, name):
    return next((node for node in cluster.get_status()["nodes"] if node["name"] == name), {})


def list_damaged_titles(cluster):
    status, content = cluster.call_api("GET", "/v1/titles?damaged=true")
    check_setup(status == 200, f"listing of damaged titles: status={status}")
    return [title["name"] for title in content["titles"]]


def log_events(cluster, event_count=12):
    for event in sorted(cluster.get_status()["events"], key=lambda event: event["time_unix_s"])[-event_count:]:
        log_message(f"event at {event['time_unix_s'] - time.time():.1f} s: {event['type']}: {event['message']}")


def generate_dub(cluster, file_name, duration_s, frequency_hz):
    cluster.run_ffmpeg(
        f"-f lavfi -i sine=frequency={frequency_hz}:sample_rate=48000:duration={duration_s} -c:a aac {file_name}"
    )
    return cluster.directory / file_name


def write_subtitles(cluster, file_name, text):
    path = cluster.directory / file_name
    path.write_text(f"1\n00:00:01,000 --> 00:00:03,000\n{text}\n")
    return path


def run_logged_command(cluster, *arguments, timeout_s=90):
    """Runs the CLI, logs its result without the cluster's directory, and returns (exit status, output)."""
    result = cluster.run_cli(*arguments, timeout_s=timeout_s)
    output = " ".join((result.stdout + result.stderr).replace(f"{cluster.directory}/", "").split())
    command = " ".join(map(str, arguments)).replace(f"{cluster.directory}/", "")
    log_message(f"{command}: exit_status={result.returncode} output={output[:400]!r}")
    return result.returncode, output


def locate_title(cluster, title):
    status, content = cluster.call_api("GET", f"/v1/titles/{title}")
    check_setup(status == 200, f"lookup of title={title}: status={status}")
    return content


def replace_disks(cluster, *names):
    """Restarts the nodes `names` together with empty data directories."""
    cluster.kill_processes(*names)
    for name in names:
        shutil.rmtree(get_data_directory(cluster, name))
        get_data_directory(cluster, name).mkdir()
    cluster.start_processes(*names)


def list_replicas(cluster, title):
    """Returns (group, track index, state) for each replica of `title`."""

    def get_state(entry):
        return "retiring" if entry["is_retiring"] else "damaged" if entry["is_damaged"] else "intact"

    entries = locate_title(cluster, title)["replicas"]
    return sorted((entry["replica"]["group"], entry["replica"].get("track"), get_state(entry)) for entry in entries)


def list_nodes_without_piece(cluster, title, track_index):
    """Returns the nodes whose share of the track is empty. A subtitle track has only one unit and its parity."""
    [replica] = [
        entry["replica"]
        for entry in locate_title(cluster, title)["replicas"]
        if entry["replica"]["track"] == track_index
    ]
    pattern = f"replicas/*-{replica['replica_id']}.layer0"
    nodes = cluster.list_group_nodes(replica["group"])
    return [
        name
        for name in nodes
        if not any(path.stat().st_size for path in get_data_directory(cluster, name).glob(pattern))
    ]


def lose_disks(cluster, *names):
    """Gives `names` empty disks, and follows 'Replace and retire a node' for more lost disks than parities."""
    replace_disks(cluster, *names)
    wait_until(lambda: any(get_node(cluster, name).get("state") == "rebuilding" for name in names), 30, "a rebuild")
    time.sleep(2)
    for name in names:
        if get_node(cluster, name)["state"] == "down":
            cluster.run_cli("nodes", "replace", name, "--force", check=True)
    wait_until(
        lambda: all(node["state"] in ("active", "spare") for node in cluster.get_status()["nodes"]), 60, "active nodes"
    )


def list_track_ids(cluster, title):
    return [
        track["track_id"] for track in json.loads(cluster.run_cli("tracks", "list", title, "--json", check=True).stdout)
    ]
