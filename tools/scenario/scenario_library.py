"""Saves, prepares and reads back the titles of a scenario."""

import asyncio
import math
import time

from tools.scenario.cluster import Cluster
from tools.scenario.load_tool import LoadTool
from tools.scenario.run_record import LibraryRecord
from tools.scenario.testbed import Testbed, print_progress
from tools.scenario_file import ScenarioError

# The time that restarted servers get before a title that does not read back counts as unreadable.
RECOVERY_TIMEOUT_S = 30
MAX_CONCURRENT_PREPARATIONS = 16


class ScenarioLibrary:
    def __init__(self, testbed: Testbed, cluster: Cluster, load: LoadTool) -> None:
        self.record = LibraryRecord()
        self._scenario = testbed.scenario
        self._title_slice = testbed.title_slice
        self._cluster = cluster
        self._load = load
        self._next_title = 0
        self._saved_titles: list[int] = []

    async def ingest_initial_titles(self, total_count: int) -> None:
        """Saves this runner's part of those of the first `total_count` titles that are not saved yet."""
        if errors := await self._ingest_titles(total_count - self._next_title):
            raise ScenarioError(f"cannot ingest {len(errors)} titles of the library: {errors[0]}")

    async def ingest_further_titles(self, count: int) -> None:
        for error in await self._ingest_titles(count):
            print_progress(f"  ingest failed: {error}")
            self.record.failed_ingests += 1

    async def prepare_titles(self) -> None:
        """Returns when every title has the copies and mirror layers for `prepared_viewers` and `replicas`."""
        limit = asyncio.Semaphore(MAX_CONCURRENT_PREPARATIONS if self._scenario.replica_count > 1 else 1)

        async def prepare_limited(name: str) -> None:
            async with limit:
                await asyncio.to_thread(self._prepare_title, name)

        await asyncio.gather(*map(prepare_limited, await asyncio.to_thread(self._cluster.list_title_names)))

    async def read_back_titles(self) -> None:
        titles, deadline = self._saved_titles, math.inf
        while titles and time.monotonic() < deadline:
            failures = [outcome for outcome in await self._load.transfer_titles("read-back", titles) if outcome.error]
            deadline = min(deadline, time.monotonic() + RECOVERY_TIMEOUT_S)
            self.record.wrong_read_backs += sum(failure.has_wrong_content for failure in failures)
            self.record.unreadable_title_groups = [list(failure.groups) for failure in failures]
            titles = [failure.title for failure in failures]
            if failures:
                print_progress(f"  {len(failures)} titles did not read back, the first because: {failures[0].error}")
                await asyncio.sleep(3)

    async def _ingest_titles(self, count: int) -> list[str]:
        """Returns the errors."""
        titles = range(self._next_title, self._next_title + count)[self._title_slice]
        self._next_title += count
        outcomes = await self._load.transfer_titles("ingest", titles)
        self._saved_titles += [outcome.title for outcome in outcomes if not outcome.error]
        self.record.saved_titles = len(self._saved_titles)
        self.record.byte_count += sum(outcome.byte_count for outcome in outcomes)
        return [outcome.error for outcome in outcomes if outcome.error]

    def _prepare_title(self, name: str) -> None:
        goals = [f"--replicas={self._scenario.replica_count}"]
        if self._scenario.prepared_viewer_count:
            goals.append(f"--viewers={self._scenario.prepared_viewer_count}")
        self._cluster.run_cli("titles", "prepare", name, *goals)
