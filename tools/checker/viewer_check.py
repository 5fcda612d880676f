"""Checks one viewer's events: its admission, its positions across reconnects and each of its playbacks."""

from tools.checker.observations import get_overlap
from tools.checker.playback_check import PlaybackCheck
from tools.checker.tally import CheckContext, Violation

# A reconnect that gets no answer for this long, while a head-end is up, counts as refused.
RESUME_TIMEOUT_S = 15.0
# The time in which a viewer regains contact with nodes that have come back.
RECONTACT_S = 5.0
# A unit that a fault has delayed is due up to 4 s later, and the runner learns of a fault's end within 1 s.
MAX_STALL_DELAY_S = 5.0


class ViewerCheck:
    """Each handle_* method takes the fields of the history event of that name; see docs/formats/history.md."""

    def __init__(self, context: CheckContext, viewer: str) -> None:
        self._context = context
        self._viewer = viewer
        self._time = 0.0
        self._title = 0
        self._group = 0
        self._is_slow = False
        self._request_time = 0.0
        self._unanswered_since: float | None = None
        self._is_resuming = False
        self._allowed_first_units: set[int] = set()
        self._positions: list[tuple[float, int]] = []  # (time, unit) of the start, each play and each seek.
        self._play_times = [0.0]  # Of the start and each play.
        self._playback: PlaybackCheck | None = None
        self._watching_since: float | None = None
        self._sender_switch_count = 0
        self._unpause_request_time: float | None = None

    def advance_clock(self, time: float) -> None:
        self._time = time
        if self._playback:
            self._playback.advance_clock(time)

    def handle_request(self, title: str, unit: str, is_slow: str) -> None:
        self._title, self._is_slow = int(title), is_slow == "1"
        self._allowed_first_units = {int(unit)}
        self.handle_resume()

    def handle_resume(self) -> None:
        self._request_time = self._time
        if self._unanswered_since is None:
            self._unanswered_since = self._time

    def handle_unavailable(self, *_message: str) -> None:
        uptime_s = self._context.observations.get_headend_uptime(self._request_time, self._time)
        if not self._is_resuming and uptime_s == self._time - self._request_time:
            self._context.add_count(self._time, "refusals")
        self._context.add_count(self._time, "unavailable_answers")

    def handle_refused(self, *message: str) -> None:
        self._end_headend_wait()
        if self._is_resuming:
            self._report(self._time, "refused_admitted_viewers", f"reconnect refused: {' '.join(message)}")
        else:
            self._context.add_count(self._time, "refusals")

    def handle_admitted(self, _stream_id: str, group: str, unit: str) -> None:
        self._end_headend_wait()
        if int(unit) not in self._allowed_first_units:
            report_key = "position_violations" if self._is_resuming else "wrong_units"
            self._report(self._time, report_key, f"starts at unit {unit}, expected {sorted(self._allowed_first_units)}")
        if not self._is_resuming:
            self._context.add_count(self._time, "new_streams")
            self._context.tally.admission_times.append((int(group), self._time))
        self._group = int(group)
        self._is_resuming = False
        self._positions = []
        wait_s = self._context.observations.get_headend_uptime(self._request_time, self._time)
        self._start_playback(int(unit), self._time - wait_s, self._context.tally.start_waits)
        self._play_times = [self._time]

    def handle_receive(self, unit: str, length: str, checksum: str, delay_us: str, is_reconstructed: str) -> None:
        self._get_playback().receive_unit(int(unit), int(length), int(checksum, 16), int(delay_us) / 1e6)
        if is_reconstructed == "1":
            self._context.add_count(self._time, "reconstructed_units")

    def handle_play(self, unit: str) -> None:
        self._get_playback().play_unit(int(unit))
        self._context.tally.played_unit_count += 1
        self._play_times.append(self._time)
        self._positions.append((self._time, int(unit)))
        if self._watching_since is None:
            self._watching_since = self._time
            self._context.add_count(self._time, "viewer_change")

    def handle_seek(self, unit: str) -> None:
        self._finish_playback()
        self._start_playback(int(unit), self._time, self._context.tally.seek_waits)

    def handle_pause(self) -> None:
        self._get_playback().is_paused = True
        self._get_playback().end_stall()

    def handle_unpause_request(self) -> None:
        self._unpause_request_time = self._time

    def handle_unpause(self) -> None:
        self._end_unpause_wait()
        self._get_playback().is_paused = False

    def handle_stall(self, unit: str) -> None:
        self._get_playback().report_stall(self._time, f"the viewer library reported a stall at unit {unit}")

    def handle_exclude(self, _slot: str, *reason: str) -> None:
        self._count_sender_switch("exclusions:" + " ".join(word for word in reason if not any(map(str.isdigit, word))))

    def handle_return(self, _slot: str) -> None:
        self._count_sender_switch("returns")

    def handle_discard(self, unit: str, byte_count: str, is_corrupt: str) -> None:
        self._context.add_count(self._time, "duplicate_bytes", int(byte_count))
        if is_corrupt == "1":
            self._report(self._time, "wrong_units", f"a node sent wrong bytes for unit {unit}")

    def handle_crash(self) -> None:
        """Allows the unit that played last, a seek in progress, and any position since the group lost its quorum."""
        first_time = self._play_times[-1]
        for group, start, end in self._context.observations.quorum_losses:
            if group == self._group and start <= self._time <= end + RECONTACT_S:
                first_time = min(first_time, max((time for time in self._play_times if time < start), default=0))
        units = [unit for time, unit in self._positions if time >= first_time]
        self._allowed_first_units = {unit - offset for unit in units for offset in (0, 1)}
        self.handle_close()
        self._is_resuming = True

    def handle_error(self, *message: str) -> None:
        report_key = "refused_admitted_viewers" if self._is_resuming else "stalled_viewers"
        self._report(self._time, report_key, f"error: {' '.join(message)}")
        self.handle_close()

    def handle_end(self) -> None:
        self._get_playback().check_end_of_title()
        self.handle_close()

    def handle_close(self) -> None:
        self._end_unpause_wait()
        self._end_headend_wait()
        if self._playback:
            self._finish_playback()
            self._playback = None
        if self._watching_since is not None:
            window = self._context.window
            watched_s = get_overlap(self._watching_since, self._time, window.start, window.end)
            self._context.tally.sums["watched_us"] += round(watched_s * 1e6)
            self._context.add_count(self._time, "viewer_change", -1)
            self._watching_since = None

    def _get_playback(self) -> PlaybackCheck:
        if not self._playback:
            raise ValueError(f"viewer {self._viewer} has a playback event without an admission")
        return self._playback

    def _finish_playback(self) -> None:
        playback = self._get_playback()
        playback.finish()
        self._context.tally.stall_periods += [(self._group, *period) for period in playback.stall_periods]

    def _start_playback(self, unit: int, wait_start: float, waits: list[float]) -> None:
        self._positions.append((self._time, unit))
        self._playback = PlaybackCheck(self._context, self._report, self._title, unit, wait_start, waits, self._is_slow)

    def _end_unpause_wait(self) -> None:
        if self._unpause_request_time is not None:
            self._context.tally.record_maximum("max_unpause_wait_s", self._time - self._unpause_request_time)
        self._unpause_request_time = None

    def _end_headend_wait(self) -> None:
        if self._unanswered_since is None:
            return
        wait_s = self._context.observations.get_headend_uptime(self._unanswered_since, self._time)
        self._unanswered_since = None
        self._context.tally.record_maximum("max_headend_wait_s", wait_s)
        had_quorum = not self._overlaps_period(
            self._context.observations.quorum_losses, self._time - wait_s, self._time
        )
        if self._is_resuming and wait_s > RESUME_TIMEOUT_S and had_quorum:
            self._report(self._time, "refused_admitted_viewers", f"reconnect unanswered for {wait_s:.1f} s")

    def _overlaps_period(self, periods: list[tuple[int, float, float]], start: float, end: float) -> bool:
        return any(group == self._group and get_overlap(start, end, *period) for group, *period in periods)

    def _count_sender_switch(self, column: str) -> None:
        self._context.add_count(self._time, column)
        if self._time >= self._context.window.start:
            self._sender_switch_count += 1
            self._context.tally.record_maximum("max_sender_switches", self._sender_switch_count)

    def _report(self, time: float, report_key: str, description: str) -> None:
        self._context.add_count(time, report_key)
        self._context.tally.violations.append(Violation(time, report_key, self._viewer, description))
        double_faults = self._context.observations.double_faults
        if report_key == "stalled_viewers" and not self._overlaps_period(double_faults, time - MAX_STALL_DELAY_S, time):
            self._report(time, "unexcused_stalled_viewers", description)
