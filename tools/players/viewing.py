"""A viewer's actions on a player, and the waits and stalls that follow, measured from the playhead alone."""

import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field, replace

from tools.players.downlink import Downlink
from tools.players.players import PLAYER_KINDS, Player

POLL_INTERVAL_S = 0.04
FREEZE_TIMEOUT_S = 40
DRAG_SEEK_COUNT = 25
DRAG_DURATION_S = 1.5
# A wait has ended when the playhead is in this range after the target. Players report the target while they seek.
MIN_PROGRESS_S, MAX_PROGRESS_S = 0.4, 8


@dataclass(frozen=True)
class Step:
    """Sets the speed and the downlink, seeks to `seek_s` if it is set, and then plays `play_s` of media."""

    name: str
    play_s: float
    seek_s: float | None = None
    is_drag: bool = False
    speed: float = 1
    has_slow_downlink: bool = False


@dataclass
class StepResult:
    wait_s: float = 0
    max_stall_s: float = 0
    heights: list[int] = field(default_factory=list)  # One entry for each change of quality, after the first.


class Viewing:
    """The methods raise TimeoutError if the playhead does not advance for FREEZE_TIMEOUT_S."""

    def __init__(self, player: Player, downlink: Downlink, slow_mbit: float, can_seek: bool) -> None:
        self.can_seek = can_seek
        self.player = player
        self.downlink = downlink
        self.fast_mbit, self.slow_mbit = downlink.rate_mbit, slow_mbit
        self.speed: float = 1
        self.has_started = False

    def run_step(self, step: Step) -> StepResult:
        """The first step starts the playback."""
        result = StepResult()
        step = step if self.can_seek else replace(step, seek_s=None)
        self.downlink.rate_mbit = self.slow_mbit if step.has_slow_downlink else self.fast_mbit
        origin_s = self.player.get_position()
        if step.is_drag and step.seek_s is not None:
            for index in range(1, DRAG_SEEK_COUNT):
                self.player.seek_to(origin_s + (step.seek_s - origin_s) * index / DRAG_SEEK_COUNT)
                time.sleep(DRAG_DURATION_S / DRAG_SEEK_COUNT)
        start_time, target_s = time.monotonic(), None
        if not self.has_started:
            self.player.open_url(self.downlink.url)
            self.has_started, target_s = True, 0.0
        if step.speed != self.speed:
            self.player.set_speed(step.speed)
            self.speed, target_s = step.speed, origin_s
        if step.seek_s is not None:
            self.player.seek_to(step.seek_s)
            target_s = step.seek_s
        if target_s is not None:
            result.wait_s = self._measure_wait(start_time, target_s)
        self._measure_playback(step.play_s, result)
        return result

    def _poll_position(self, last_progress_time: float) -> tuple[float, float]:
        """Returns the playhead and the time."""
        time.sleep(POLL_INTERVAL_S)
        position_s = self.player.get_position()
        if time.monotonic() - last_progress_time > FREEZE_TIMEOUT_S:
            raise TimeoutError(f"the playhead is at {position_s:.1f} s after {FREEZE_TIMEOUT_S} s without progress")
        return position_s, time.monotonic()

    def _measure_wait(self, start_time: float, target_s: float) -> float:
        while True:
            position_s, now = self._poll_position(start_time)
            if MIN_PROGRESS_S <= position_s - target_s <= MAX_PROGRESS_S:
                return max(0, now - start_time - (position_s - target_s) / self.speed)

    def _measure_playback(self, duration_s: float, result: StepResult) -> None:
        last_position_s, last_time = self._poll_position(time.monotonic())
        end_s = last_position_s + duration_s
        is_stalled = False
        while last_position_s < end_s:
            position_s, now = self._poll_position(last_time)
            was_stalled, is_stalled = is_stalled, position_s <= last_position_s
            if is_stalled:
                continue
            if was_stalled:
                stall_s = now - last_time - (position_s - last_position_s) / self.speed
                result.max_stall_s = max(result.max_stall_s, stall_s)
            last_position_s, last_time = position_s, now
            if (height := self.player.get_height()) and [height] != result.heights[-1:]:
                result.heights.append(height)


@contextmanager
def open_viewing(player_name: str, base_url: str, downlink_mbit: float, top_bitrate_mbit: float) -> Iterator[Viewing]:
    """`base_url` is the directory of the manifests. The slow downlink makes an adaptive player change quality."""
    kind = PLAYER_KINDS[player_name]
    with Downlink(base_url + kind.manifest_name, downlink_mbit) as downlink, closing(kind.start_player()) as player:
        yield Viewing(player, downlink, top_bitrate_mbit * (0.8 if kind.is_adaptive else 1.5), kind.can_seek)
