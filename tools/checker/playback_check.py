"""Replays one continuous playback, from a start, seek or resume to the next, on the checker's own clock."""

import math
from collections.abc import Callable

from tools.checker.content_check import Session, UnitContent, count_unit_bytes, find_content_error
from tools.checker.tally import SLACK_BINS_PER_SECOND, CheckContext

BUFFER_S = 6.0
HTTP_DEFAULT_BUFFER_S = 30.0
# A node may release a unit while the viewer's pause message is in flight.
BUFFER_TOLERANCE_S = 0.05
# A longer wait for a first frame counts as a stall.
FIRST_FRAME_TIMEOUT_S = 10.0
# How far from its deadline a unit that has arrived may start to play.
MAX_PLAY_ADVANCE_S = 0.05
MAX_PLAY_DELAY_S = 1.0
STARTUP_UNIT_COUNT = 2
FINAL_PERIOD_S = 10.0

# Takes the time, the report key and a description.
ViolationReporter = Callable[[float, str, str], None]


class PlaybackCheck:
    """Derives every deadline from the time of the first frame and the pauses; later play events do not move them.

    Call advance_clock with an event's time before passing the event.
    """

    def __init__(
        self,
        context: CheckContext,
        report: ViolationReporter,
        session: Session,
        first_unit: int,
        wait_start: float,
        waits: list[float],
    ) -> None:
        """`waits` receives the wait for the first frame. A slow or congested viewer has neither waits nor slack."""
        self._context = context
        self._report = report
        self._session = session
        self._first_unit = first_unit
        self._wait_start = wait_start
        self._waits = None if session.is_slow or context.congestions else waits
        self._max_buffer_s = HTTP_DEFAULT_BUFFER_S if session.player == "http_default" else BUFFER_S
        self._unit_s = context.library.unit_duration_s
        self._unit_count = context.library.get_unit_count(session.title)
        self._next_received = first_unit
        self._next_played = first_unit
        self._buffered_bytes: dict[int, dict[str, float]] = {}  # For each unit, from count_unit_bytes.
        self._playing_bytes: dict[str, float] = {}
        self._time = wait_start
        self._playhead = first_unit * self._unit_s
        self._clock_samples = [(self._time, self._playhead)]
        self._is_running = False
        self._missed_deadline: float | None = None
        self._stall_start: float | None = None
        self.stall_periods: list[tuple[float, float]] = []
        self.is_paused = False
        self.has_first_frame = False

    def advance_clock(self, time: float) -> None:
        if self._is_running and not self.is_paused:
            self._playhead += time - self._time
            excess = self._playhead - self._next_received * self._unit_s
            if excess > 0 and self._next_received < self._unit_count:
                self._is_running = False
                self._playhead -= excess
                self._missed_deadline = self._stall_start = time - excess
                self._context.tally.record_maximum("last_underrun_s", self._missed_deadline)
                self.report_stall(time - excess, f"unit {self._next_received} missed its deadline")
            elif self._playhead > self._next_played * self._unit_s + MAX_PLAY_DELAY_S:
                self._is_running = False
                self.report_stall(time, f"playback did not continue after unit {self._next_played - 1}")
        self._time = time
        self._clock_samples.append((time, self._playhead))

    def receive_unit(self, unit: int, content: UnitContent, reorder_delay_s: float) -> None:
        """`reorder_delay_s` is the time that the complete unit waited for an earlier one."""
        library, session = self._context.library, self._session
        if unit != self._next_received:
            self._report(self._time, "wrong_units", f"received unit {unit}, expected unit {self._next_received}")
        elif error := find_content_error(library, session, unit, content):
            self._report(self._time, "wrong_units", f"unit {unit} of title {session.title} {error}")
        self._next_received = max(self._next_received, unit + 1)
        self._buffered_bytes[unit] = count_unit_bytes(library, session, unit, content)

        buffer_s = (unit + 1) * self._unit_s - self._find_playhead(self._time - reorder_delay_s)
        if self._max_buffer_s == BUFFER_S:
            self._context.tally.record_maximum("max_buffer_s", buffer_s)
        if buffer_s > self._max_buffer_s + BUFFER_TOLERANCE_S:
            self._report(self._time, "buffer_overruns", f"unit {unit} filled the buffer to {buffer_s:.3f} s")

        if self._missed_deadline is not None:
            self._record_slack(unit, self._missed_deadline - self._time)
            self._missed_deadline = None
        elif not self.is_paused:
            self._record_slack(unit, unit * self._unit_s - self._playhead)

    def play_unit(self, unit: int) -> None:
        delay_s = self._playhead - unit * self._unit_s
        if unit != self._next_played or unit not in self._buffered_bytes:
            self._report(self._time, "wrong_units", f"played unit {unit} out of order or before its arrival")
        elif delay_s < -MAX_PLAY_ADVANCE_S:
            # A viewer whose clock is ahead of its first frame also has its units released that much too early.
            self._report(self._time, "buffer_overruns", f"played unit {unit} {-delay_s:.3f} s early")
        if self._is_running:
            self._context.tally.record_maximum("max_play_delay_s", delay_s)
        else:
            self._is_running = True
            self.end_stall()
            self._playhead = unit * self._unit_s
        if not self.has_first_frame:
            self.has_first_frame = True
            self._record_wait()
        self._next_played = unit + 1
        self._playing_bytes = self._buffered_bytes.pop(unit, {})
        self._add_playing_bytes(1)

    def check_end_of_title(self) -> None:
        if self._next_played != self._unit_count:
            self._report(self._time, "wrong_units", f"ended before unit {self._next_played} of {self._unit_count}")

    def report_stall(self, time: float, description: str) -> None:
        if self._has_sufficient_downlink(time):
            self._report(time, "stalled_viewers", description)

    def end_stall(self) -> None:
        """Call when the viewer stops waiting for its next unit."""
        if self._stall_start is not None and self._waits is not None:
            self.stall_periods.append((self._stall_start, self._time))
        self._stall_start = None

    def finish(self) -> None:
        """Counts an unfinished wait or stall up to now, and deducts the unplayed part of the current unit."""
        self.end_stall()
        if not self.has_first_frame:
            self._record_wait()
        if self._missed_deadline is not None:
            self._record_slack(self._next_received, self._missed_deadline - self._time)
        is_first_frame_late = not self.has_first_frame and self._time - self._wait_start > FIRST_FRAME_TIMEOUT_S
        is_stalled = self._missed_deadline is not None or is_first_frame_late
        if is_stalled and self._has_sufficient_downlink(self._time) and self._time >= self._context.window.end:
            description = f"still waits for unit {self._next_played}"
            self._report(self._time, "stalled_viewers_at_end", description)
            if self._context.congestions:  # The start of its stall was excused.
                self.report_stall(self._time, description)
        # The units in progress at the end of the window stand for those in progress at its start.
        if self._time < self._context.window.end:
            unplayed_share = min(1.0, max(0.0, self._next_played - self._playhead / self._unit_s))
            self._add_playing_bytes(-unplayed_share)

    def _has_sufficient_downlink(self, time: float) -> bool:
        return not self._session.is_slow and not self._context.is_congested(time)

    def _find_playhead(self, time: float) -> float:
        """Returns the playhead at the earlier `time`. Between two samples the clock can stop, but not start."""
        playhead = self._playhead
        for sample_time, sample_playhead in reversed(self._clock_samples):
            if sample_time <= time:
                return min(playhead, sample_playhead + time - sample_time)
            playhead = sample_playhead
        return playhead

    def _record_wait(self) -> None:
        wait_s = self._time - self._wait_start
        if wait_s > FIRST_FRAME_TIMEOUT_S:
            self.report_stall(self._wait_start + FIRST_FRAME_TIMEOUT_S, f"no first frame for {wait_s:.1f} s")
        if self._waits is not None and self._time >= self._context.window.start:
            self._waits.append(wait_s)

    def _record_slack(self, unit: int, slack_s: float) -> None:
        if self._waits is None or unit < self._first_unit + STARTUP_UNIT_COUNT:
            return
        tally, window = self._context.tally, self._context.window
        tally.slack_histogram[int(self._time), math.floor(slack_s * SLACK_BINS_PER_SECOND)] += 1
        if self._time >= window.start:
            tally.min_slack_s = min(tally.min_slack_s, slack_s)
        if self._time >= window.end - FINAL_PERIOD_S:
            tally.final_slacks.append(slack_s)

    def _add_playing_bytes(self, share: float) -> None:
        for key, byte_count in self._playing_bytes.items():
            self._context.add_count(self._time, key, round(byte_count * share))
        if self._time >= self._context.window.efficiency_start:
            self._context.tally.sums["efficiency_bytes"] += round(self._playing_bytes.get("played_bytes", 0) * share)
