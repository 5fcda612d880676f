"""Shared code of the scripts in storage/."""
import shutil
import time

from local_cluster import check_setup, log_message, run_command, wait_until


def get_data_directory(cluster, name):
    return cluster.directory / "data" / name


def get_node(cluster, name):
    return next((node for node in cluster.get_status()["nodes"] if node["name"] == name), {})


def get_redundancy(cluster, group=0):
    return next((entry["redundancy"] for entry in cluster.get_status()["groups"] if entry["group"] == group), None)


def wait_for_state(cluster, name, states, timeout_s=60):
    wait_until(lambda: get_node(cluster, name).get("state") in states, timeout_s, f"{name} in states={states}")


def list_damaged_titles(cluster):
    status, content = cluster.call_api("GET", "/v1/titles?damaged=true")
    check_setup(status == 200, f"listing of damaged titles: status={status}")
    return [title["name"] for title in content["titles"]]


def find_layer_file(cluster, name, title):
    """Returns the path of layer 0 of the first replica of `title` on node `name`."""
    replica_id = cluster.call_api("GET", f"/v1/titles/{title}")[1]["replicas"][0]["replica"]["replica_id"]
    [path] = get_data_directory(cluster, name).glob(f"replicas/*-{replica_id}.layer0")
    return path


def invert_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


def make_read_only(cluster, name):
    """Covers the data directory of node `name` with a read-only bind mount. Call enter_private_namespaces first."""
    data_directory = get_data_directory(cluster, name)
    run_command("mount", "--bind", "-o", "ro", data_directory, data_directory)
    cluster.mount_points.append(data_directory)


def log_events(cluster, event_count=12):
    for event in sorted(cluster.get_status()["events"], key=lambda event: event["time_unix_s"])[-event_count:]:
        log_message(f"event at {event['time_unix_s'] - time.time():.1f} s: {event['type']}: {event['message']}")


def move_data_to_loop_device(cluster, name):
    """Gives node `name` an ext4 disk with 4 KiB blocks, and returns its image. Call enter_private_namespaces first."""
    data_directory, image_path = get_data_directory(cluster, name), cluster.directory / f"{name}.img"
    cluster.stop_cluster()
    run_command("mkfs.ext4", "-q", "-b", 4096, "-d", data_directory, image_path, "64M")
    shutil.rmtree(data_directory)
    data_directory.mkdir()
    run_command("mount", "-o", "loop", image_path, data_directory)
    cluster.mount_points.append(data_directory)
    cluster.start_cluster()
    return image_path
