"""Wipes and restores the etcd of a local cluster."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until
from tests.support.programs import make_command


PEER_URL = "unix://etcd-0:0"


def save_snapshot(cluster: LocalCluster) -> None:
    etcd = cluster.read_config("headend-0")["etcd"]
    flags = [f"--endpoints={etcd['endpoints'][0]}", f"--user=root:{etcd['password']}"]
    subprocess.run(["etcdctl", *flags, "snapshot", "save", cluster.directory / "snapshot.db"], check=True)


def erase_etcd(cluster: LocalCluster) -> None:
    """Also kills the head-ends, so that only the nodes remember the catalog."""
    status = cluster.get_status()
    for server in status["headends"] + status["metadata"]:
        if server["pid"]:
            kill_process(server["pid"])
    shutil.rmtree(cluster.directory / "data/etcd-0")


def restore_snapshot(cluster: LocalCluster) -> None:
    """Leaves etcd and the head-ends stopped."""
    erase_etcd(cluster)
    _unpack_snapshot(cluster)


def _unpack_snapshot(cluster: LocalCluster) -> None:
    flags = ["--name=etcd-0", f"--initial-cluster=etcd-0={PEER_URL}", f"--initial-advertise-peer-urls={PEER_URL}"]
    command = ["etcdctl", "snapshot", "restore", "snapshot.db", "--data-dir=data/etcd-0", *flags]
    subprocess.run(command, cwd=cluster.directory, check=True)


@contextmanager
def start_without_nodes(cluster: LocalCluster, nodes: list[Any]) -> Iterator[None]:
    """Starts the stopped processes while `nodes` are paused. At the end, waits until the whole cluster is ready."""
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    with subprocess.Popen(make_command("cluster", "up", cluster.directory, "--detach")):
        try:
            wait_until(lambda: "restoring the catalog" in cluster.read_log("headend-0"), "the rollback is detected")
            yield
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)
    cluster.up()


def restore_snapshot_data(cluster):
    """Replaces the data of the stopped etcd with the file that save_snapshot wrote."""
    shutil.rmtree(cluster.directory / "data/etcd-0")
    _unpack_snapshot(cluster)


def wipe_etcd(cluster: LocalCluster) -> None:
    cluster.kill_processes("etcd-0")
    shutil.rmtree(cluster.directory / "data/etcd-0")
    cluster.start_processes("etcd-0")
