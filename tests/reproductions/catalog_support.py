"""Helpers for the scripts in catalog/."""
import os
import shutil
import socket
import subprocess
import threading

from local_cluster import BINARY_DIRECTORY, run_command


def restore_snapshot_data(cluster):
    """Replaces the data of the stopped etcd with the file that save_etcd_snapshot wrote."""
    data_directory = cluster.directory / "data/etcd-0"
    shutil.rmtree(data_directory)
    options = "--name etcd-0 --initial-cluster etcd-0=unix://etcd-0:0 --initial-advertise-peer-urls unix://etcd-0:0"
    run_command(
        "etcdctl",
        "snapshot",
        "restore",
        cluster.directory / "snapshot.db",
        "--data-dir",
        data_directory,
        *options.split(),
    )


def list_draining_groups(cluster):
    cluster.wait_for_catalog()
    return [group["group"] for group in cluster.call_api("GET", "/v1/catalog")[1]["groups"] if group["is_draining"]]


def forward_bytes(source, target, inspect_data):
    try:
        while (data := source.recv(65536)) and inspect_data(data):
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def spawn_cli_through_proxy(cluster, inspect_data, *arguments):
    """Starts a command that reaches the first head-end through a TCP proxy.

    `inspect_data` gets each chunk of either direction before it is forwarded. It may block, and returns False to drop
    the chunk and close the connection.
    """
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(cluster.headend_addresses[0].rsplit(":", 1))
            for source, target in ((client, server), (server, client)):
                threading.Thread(target=forward_bytes, args=(source, target, inspect_data), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    command = [
        BINARY_DIRECTORY / "stripecast",
        "--headend",
        f"http://127.0.0.1:{listener.getsockname()[1]}",
        *arguments,
    ]
    cluster.children.append(child := subprocess.Popen(command, env={**os.environ, "STRIPECAST_TOKEN": cluster.token}))
    return child
