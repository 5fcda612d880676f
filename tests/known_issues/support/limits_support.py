"""Common code of the scripts in limits/: runs scripts/run-scenario, and applies further faults to its processes."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

VIEWER_STARTUP_S = 0.5  # As in tools/scenario/load_tool.py.


def parse_arguments(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def run_main(main):
    """`main` returns (is_fixed, expected, actual). Exits with 0 if fixed, 1 if not, and 2 after a setup failure."""
    try:
        is_fixed, expected, actual = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"expected {expected}; got {actual}", flush=True)
    sys.exit(0 if is_fixed else 1)


def create_scenario(seed, duration_s, viewer_count, group_size=8, parity_count=1):
    """Returns a scenario in which loaders of 1 Mbit/s titles fill one group with links of 50 Mbit/s."""
    return {
        "name": "limits",
        "seed": seed,
        "duration_s": duration_s,
        "measure_from_s": 18,
        "events": [],
        "expect": {},
        "cluster": {
            "groups": 1,
            "group_size": group_size,
            "parity_count": parity_count,
            "spares": 0,
            "headends": 1,
            "metadata_members": 1,
            "link_mbit": 50,
            "gateways": 2,
            "gateway_link_mbit": 1000,
        },
        "library": {
            "titles": 24,
            "duration_s": [80, 130],
            "bitrate_mbit": [0.75, 1.25],
            "vbr_peak_ratio": 1.5,
            "audio_tracks": 1,
        },
        "viewers": {
            "count": viewer_count,
            "ramp_s": 10,
            "zipf_exponent": 0.9,
            "session_mean_s": 600,
            "seeks_per_minute": 0.1,
            "pauses_per_minute": 0.05,
            "slow_fraction": 0.0,
            "players": {"http_tuned": 1.0},
        },
    }


class ScenarioProcess:
    """One run with TLS. `directory` gets the scenario, the report, and the logs and histories under `kept`."""

    def __init__(self, scenario, directory, settings=(), data_directory=None):
        self.directory = Path(directory)
        self.directory.mkdir(parents=True, exist_ok=True)
        self.kept_directory = self.directory / "kept"
        self.duration_s = scenario["duration_s"]
        self.start_time = None
        self.start_unix_s = None
        self.progress_lines = []
        self.fault_errors = []
        self._started = threading.Event()
        self._threads = []
        (self.directory / "scenario.json").write_text(json.dumps(scenario))
        command = ["scripts/run-scenario", self.directory / "scenario.json", "--tls"]
        command += ["--report", self.directory / "report.json", "--keep", self.kept_directory]
        command += ["--data-directory", data_directory or os.environ.get("SCENARIO_DATA_DIRECTORY", "/var/tmp")]
        command += [f"--set={setting}" for setting in settings]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        self._reader = threading.Thread(target=self._read_progress, daemon=True)
        self._reader.start()

    def _read_progress(self):
        for line in self.process.stderr:
            self.progress_lines.append(line)
            if line.startswith("prepare viewers:"):
                self.start_time = time.monotonic() + VIEWER_STARTUP_S
                self.start_unix_s = time.time() + VIEWER_STARTUP_S
                self._started.set()
        self._started.set()

    def get_time(self):
        return time.monotonic() - self.start_time

    def find_process_id(self, name):
        """`name` is a server's, such as node-3 or gateway-0, or shard-N for a process with viewers."""
        pattern = f"--shard-index={name[6:]}\0" if name.startswith("shard-") else f"/{name}.toml\0"
        for process_id in Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split():
            with suppress(OSError):
                if pattern in Path(f"/proc/{process_id}/cmdline").read_text():
                    return int(process_id)
        raise RuntimeError(f"the runner has no process {name}")

    def schedule_fault(self, at_s, function, *arguments, **options):
        def run_fault():
            self._started.wait()
            if self.start_time is None:
                return
            time.sleep(max(0, at_s - self.get_time()))
            try:
                function(*arguments, **options)
            except Exception as error:
                self.fault_errors.append(repr(error))

        self._threads.append(threading.Thread(target=run_fault, daemon=True))
        self._threads[-1].start()

    def pause_periodically(self, names, for_s, pause_s, run_s, jitter=0.0, seed=0):
        """Alternates SIGSTOP for `pause_s` and SIGCONT for `run_s`. Each varies by the share `jitter`."""
        generator = random.Random(seed)
        descriptors = [os.pidfd_open(self.find_process_id(name)) for name in names]
        end_time = time.monotonic() + for_s
        while time.monotonic() < end_time:
            for signal_number, duration_s in ((signal.SIGSTOP, pause_s), (signal.SIGCONT, run_s)):
                for descriptor in descriptors:
                    with suppress(ProcessLookupError):
                        signal.pidfd_send_signal(descriptor, signal_number)
                time.sleep(duration_s * generator.uniform(1 - jitter, 1 + jitter))

    def wait_for_report(self):
        self.process.wait()
        self._reader.join()
        for thread in self._threads:
            thread.join(5)
        report_path = self.directory / "report.json"
        if self.fault_errors or not report_path.exists():
            raise RuntimeError(f"setup failed: {self.fault_errors} {''.join(self.progress_lines[-5:])}")
        return json.loads(report_path.read_text())
