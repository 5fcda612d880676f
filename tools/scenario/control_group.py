"""Limits a server's disk rate, memory and CPU time with cgroup v1 groups below the runner's own."""

import os
from pathlib import Path

from tools.scenario_file import ScenarioError

CONTROLLERS = ("blkio", "memory", "cpu")
CPU_PERIOD_US, MIN_CPU_QUOTA_US = 100_000, 1000


def find_own_groups() -> dict[str, Path]:
    """Returns the runner's group for each of CONTROLLERS that the host has mounted."""
    rows = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    return {
        name: Path(f"/sys/fs/cgroup/{name}{path}")
        for _, names, path in rows
        for name in names.split(",")
        if name in CONTROLLERS
    }


def find_block_device(directory: Path) -> str:
    """Returns "MAJOR:MINOR" of the whole disk that holds `directory`."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
    if not path.exists():
        raise ScenarioError(f"a disk limit needs a --data-directory on a block device, and {directory} is on none")
    return (path / ("../dev" if (path / "partition").exists() else "dev")).read_text().strip()


def remove_control_groups(workspace: Path) -> None:
    for parent in find_own_groups().values():
        for path in parent.glob(f"{workspace.name}-*"):
            path.rmdir()


class ControlGroup:
    """The limits of one server, or of several together. A controller's group is created with its first limit."""

    def __init__(self, workspace: Path, server_name: str) -> None:
        self._workspace = workspace
        self._name = f"{workspace.name}-{server_name}"
        self._paths: set[Path] = set()

    def set_disk_limit(self, disk_mib_s: float) -> None:
        """Limits reads and writes separately; 0 removes the limit."""
        value = f"{find_block_device(self._workspace)} {round(disk_mib_s * 2**20)}"
        self._write_setting("blkio", "throttle.read_bps_device", value)
        self._write_setting("blkio", "throttle.write_bps_device", value)

    def set_read_iops_limit(self, disk_iops: int) -> None:
        """0 removes the limit."""
        self._write_setting("blkio", "throttle.read_iops_device", f"{find_block_device(self._workspace)} {disk_iops}")

    def set_memory_limit(self, memory_mib: float) -> None:
        self._write_setting("memory", "limit_in_bytes", str(round(memory_mib * 2**20)))

    def set_cpu_limit(self, core_count: float | None) -> None:
        """None removes the limit."""
        quota_us = -1 if core_count is None else max(MIN_CPU_QUOTA_US, round(core_count * CPU_PERIOD_US))
        self._write_setting("cpu", "cfs_period_us", str(CPU_PERIOD_US))
        self._write_setting("cpu", "cfs_quota_us", str(quota_us))

    def add_process(self, process_id: int) -> None:
        for path in self._paths:
            (path / "cgroup.procs").write_text(str(process_id))

    def _write_setting(self, controller: str, key: str, value: str) -> None:
        parent = find_own_groups().get(controller)
        if not parent:
            raise ScenarioError(f"the scenario needs the cgroup v1 controller {controller!r}, which is not mounted")
        path = parent / self._name
        path.mkdir(exist_ok=True)
        (path / f"{controller}.{key}").write_text(value)
        self._paths.add(path)
