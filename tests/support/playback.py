"""A `stripecast play --json` process and its events."""

import json
import subprocess
import threading
from typing import Any

from tests.support.polling import wait_until


class Playback:
    def __init__(self, command: list[str]) -> None:
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.events: list[dict[str, Any]] = []
        self._reader = threading.Thread(target=self._read_events, daemon=True)
        self._reader.start()

    def _read_events(self) -> None:
        assert self.process.stderr
        for line in self.process.stderr:
            self.events.append(json.loads(line) if line.startswith(b"{") else {"event": "text", "message": line})

    def get_events(self, name: str) -> list[dict[str, Any]]:
        return [event for event in self.events if event["event"] == name]

    @property
    def stream_id(self) -> str:
        return str(wait_until(lambda: self.get_events("admitted"), "the viewer is admitted")[0]["stream_id"])

    @property
    def unit_indexes(self) -> list[int]:
        return [event["index"] for event in self.get_events("unit")]

    @property
    def stall_count(self) -> int:
        return len(self.get_events("stall"))

    def wait_for_unit(self, index: int, timeout_s: float = 60) -> None:
        """Returns when unit `index` or a later one has started to play."""

        def has_played() -> bool:
            return max(self.unit_indexes, default=-1) >= index

        wait_until(lambda: has_played() or not self._reader.is_alive(), f"unit {index} plays", timeout_s)
        assert has_played(), f"playback ended before unit {index}: {self.events}"

    def wait_for_exit(self, timeout_s: float = 120) -> int:
        """Returns the exit status; `events` is then complete."""
        exit_status = self.process.wait(timeout_s)
        self._reader.join()
        return exit_status

    def assert_ends_without_stall(self, timeout_s: float = 120) -> None:
        assert self.wait_for_exit(timeout_s) == 0, self.events
        assert self.stall_count == 0, self.events
        indexes = self.unit_indexes
        assert indexes == list(range(indexes[0], indexes[-1] + 1))

    def kill(self) -> None:
        self.process.kill()
        self.wait_for_exit()
