"""The faults of recorder.py that affect all nodes of a machine. Each counts as one faulty node in every group."""

import shutil
import signal
import time

MACHINE_FAULTS = (
    "kill_machine pause_machine isolate_machine partition_machine wipe_machine revert_machine maintain_machine".split()
)


def map_machine_nodes(nodes, disks_per_machine):
    """Returns the nodes of each machine, as `cluster up` assigns them."""
    starts = range(0, len(nodes), disks_per_machine) if disks_per_machine > 1 else []
    return {f"machine-{index}": nodes[start : start + disks_per_machine] for index, start in enumerate(starts)}


def read_node_config(cluster, machine, node):
    """Returns the table of `node` in the file of `machine`."""
    return next(disk for disk in cluster.read_config(machine)["disks"] if disk["node_name"] == node)


def inject_machine_fault(recorder, generator, fault, machine, duration_s):
    nodes, directory = recorder.machine_nodes[machine], recorder.cluster.directory
    peers = [name for name in recorder.names if name not in nodes]
    if fault == "isolate_machine":
        return recorder.cut_links(nodes, peers, duration_s)
    if fault == "partition_machine":
        return recorder.cut_links(nodes, generator.sample(peers, len(peers) // 2), duration_s, generator.random() < 0.8)
    if fault == "pause_machine":
        for signal_number, delay_s in ((signal.SIGSTOP, duration_s), (signal.SIGCONT, 0)):
            for name in nodes:
                recorder.processes[name].send_signal(signal_number)
            time.sleep(delay_s)
        return
    maintenance = ["machines", "maintenance", machine]
    if fault == "maintain_machine" and recorder.run_recorded("operate", maintenance, action="maintenance") != 200:
        return
    recorder.kill_processes(*nodes)
    for name in nodes if fault in ("wipe_machine", "revert_machine") else []:
        shutil.rmtree(directory / "data" / name)
        if fault == "revert_machine":
            shutil.copytree(directory / f"old-{name}", directory / "data" / name)
    time.sleep(duration_s)
    for name in generator.sample(nodes, len(nodes)):
        recorder.start_processes(name)
        time.sleep(generator.choice([0, 0, 1]))
    if fault == "maintain_machine":
        recorder.run_recorded("operate", [*maintenance, "--end"], action="end maintenance")
