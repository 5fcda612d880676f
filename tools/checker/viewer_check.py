"""Checks one viewer's events: its admission, its positions across reconnects and each of its playbacks."""

import re

from tools.checker.content_check import Session, TrackDigest, UnitContent
from tools.checker.observations import get_overlap
from tools.checker.playback_check import PlaybackCheck
from tools.checker.tally import CheckContext, Violation

# A reconnect that gets no answer for this long, while a head-end is up, counts as refused.
RESUME_TIMEOUT_S = 15.0
# The time in which a viewer regains contact with nodes that have come back.
RECONTACT_S = 5.0
# A unit that a fault has delayed is due up to 4 s later, and the runner learns of a fault's end within 1 s.
MAX_STALL_DELAY_S = 5.0


def name_exclusion_column(reason: tuple[str, ...]) -> str:
    return "exclusions:" + " ".join(word for word in reason if not any(map(str.isdigit, word)))


def parse_refused_resource(message: tuple[str, ...]) -> str:
    match = re.search(r"\(resource=(\w+)\)$", " ".join(message))
    return match[1] if match else "other"


def parse_digest(track: str, length: str, checksum: str) -> TrackDigest:
    return TrackDigest(int(track), int(length), int(checksum, 16))


class ViewerCheck:
    """Each handle_* method takes the fields of the history event of that name; see tools/checker/README.md."""

    def __init__(self, context: CheckContext, viewer: str) -> None:
        self._context = context
        self._viewer = viewer
        self._time = 0.0
        self._session = Session()
        self._group: int | None = 0  # None from an HTTP player's admission until the lookup of its group.
        self._admission_index: int | None = None  # In the tally's admission_times.
        self._request_time = 0.0
        self._unanswered_since: float | None = None
        self._is_resuming = False
        self._allowed_first_units: set[int] = set()
        self._positions: list[tuple[float, int]] = []  # (time, unit) of the start, each play and each seek.
        self._play_times = [0.0]  # Of the start and each play whose position the nodes must have.
        self._is_report_pending = False  # The report of a start or seek is in flight.
        self._playback: PlaybackCheck | None = None
        self._watching_since: float | None = None
        self._sender_switch_count = 0
        self._unpause_request_time: float | None = None

    def advance_clock(self, time: float) -> None:
        self._time = time
        if self._playback:
            self._playback.advance_clock(time)

    def handle_request(self, title: str, unit: str, is_slow: str, player: str = "library") -> None:
        self._session = Session(int(title), is_slow == "1", player)
        self._allowed_first_units = {int(unit)}
        self.handle_resume()

    def handle_resume(self) -> None:
        self._request_time = self._time
        if self._unanswered_since is None:
            self._unanswered_since = self._time

    def handle_unavailable(self, *_message: str) -> None:
        uptime_s = self._get_uptime(self._request_time)
        if not self._is_resuming and uptime_s == self._time - self._request_time:
            self._context.add_count(self._time, "refusals")
            self._context.add_count(self._time, "refusals:unavailable")
        self._context.add_count(self._time, "unavailable_answers")

    def handle_refused(self, *message: str) -> None:
        self._end_headend_wait()
        if self._is_resuming:
            self._report(self._time, "refused_admitted_viewers", f"reconnect refused: {' '.join(message)}")
        else:
            self._context.add_count(self._time, "refusals")
            self._context.add_count(self._time, f"refusals:{parse_refused_resource(message)}")

    def handle_admitted(self, _stream_id: str, group: str, unit: str) -> None:
        self._end_headend_wait()
        if int(unit) not in self._allowed_first_units:
            report_key = "position_violations" if self._is_resuming else "wrong_units"
            self._report(self._time, report_key, f"starts at unit {unit}, expected {sorted(self._allowed_first_units)}")
        self._positions, self._admission_index = [], None
        if not self._is_resuming:
            self._group = None
            self._context.add_count(self._time, "new_streams")
            self._admission_index = len(self._context.tally.admission_times)
            self._context.tally.admission_times.append((0, self._time))
            if self._session.player != "library":  # The stream of a signed URL is at unit 0 until the first report.
                self._positions.append((self._time, 0))
        if group != "-":
            self.handle_group(group)
        self._is_resuming = False
        wait_s = self._get_uptime(self._request_time)
        self._start_playback(int(unit), self._time - wait_s, self._context.tally.start_waits)
        self._play_times = [self._time]

    def handle_group(self, group: str) -> None:
        self._group = int(group)
        if self._admission_index is not None:
            admission_times = self._context.tally.admission_times
            admission_times[self._admission_index] = (self._group, admission_times[self._admission_index][1])

    def handle_move(self, _group: str) -> None:
        """The first group stays the viewer's, because its fault may still cause a stall."""
        self._context.add_count(self._time, "moves")

    def handle_listed(self, rendition: str) -> None:
        self._session.listed_rendition = int(rendition)

    def handle_receive(
        self,
        unit: str,
        length: str,
        checksum: str,
        delay_us: str,
        is_reconstructed: str,
        rendition: str = "0",
        gateway_share: str = "0",
        *audio_fields: str,
    ) -> None:
        audio = [parse_digest(*field.split(":")) for field in audio_fields]
        content = UnitContent(parse_digest(rendition, length, checksum), audio, float(gateway_share))
        self._get_playback().receive_unit(int(unit), content, int(delay_us) / 1e6)
        if is_reconstructed == "1":
            self._context.add_count(self._time, "reconstructed_units")

    def handle_play(self, unit: str) -> None:
        is_first_frame = not self._get_playback().has_first_frame
        self._get_playback().play_unit(int(unit))
        self._context.tally.played_unit_count += 1
        self._positions.append((self._time, int(unit)))
        # An HTTP player shows the first unit without waiting for its report, which has that unit's duration to arrive.
        if not (self._is_report_pending and is_first_frame):
            self._play_times.append(self._time)
        if self._watching_since is None:
            self._watching_since = self._time
            self._context.add_count(self._time, "viewer_change")

    def handle_reported(self) -> None:
        if self._is_report_pending and self._get_playback().has_first_frame:
            self._play_times.append(self._positions[-1][0])
        self._is_report_pending = False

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
        self._get_playback().report_stall(self._time, f"the player reported a stall at unit {unit}")

    def handle_exclude(self, _slot: str, *reason: str) -> None:
        self._count_sender_switch(name_exclusion_column(reason))

    def handle_retry(self, _server: str, *reason: str) -> None:
        self._context.add_count(self._time, name_exclusion_column(reason))

    def handle_malformed(self, *message: str) -> None:
        self._report(self._time, "wrong_units", " ".join(message))

    def handle_return(self, _slot: str) -> None:
        self._count_sender_switch("returns")

    def handle_discard(self, unit: str, byte_count: str, is_corrupt: str) -> None:
        self._context.add_count(self._time, "duplicate_bytes", int(byte_count))
        if is_corrupt == "1":
            self._report(self._time, "wrong_units", f"a node sent wrong bytes for unit {unit}")

    def handle_crash(self) -> None:
        """Allows the unit that played last, a seek in progress, and any position since the viewer could store none."""
        first_time = self._play_times[-1]
        observations = self._context.observations
        outages = [(start, end) for group, start, end in observations.quorum_losses if self._group in (group, None)]
        if self._session.player != "library":
            outages += observations.report_outages
        for start, end in outages:
            if start <= self._time <= end + RECONTACT_S:
                first_time = min(first_time, max((time for time in self._play_times if time < start), default=0))
        units = [unit for time, unit in self._positions if time >= first_time]
        self._allowed_first_units = {unit - offset for unit in units for offset in (0, 1)}
        if self._session.player == "http_default":  # It reports no positions, so any earlier one is right.
            self._allowed_first_units = set(range(max(units) + 1))
        self.handle_close()
        self._is_resuming = True

    def handle_error(self, *message: str) -> None:
        report_key = "refused_admitted_viewers" if self._is_resuming else "stalled_viewers"
        self._report(self._time, report_key, f"error: {' '.join(message)}")
        self.handle_close()

    def handle_end(self) -> None:
        self._get_playback().check_end_of_title()
        self.handle_close()

    def handle_abandon(self) -> None:
        self._context.add_count(self._time, "abandoned_sessions")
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
        self._context.tally.stall_periods += [(self._group or 0, *period) for period in playback.stall_periods]

    def _start_playback(self, unit: int, wait_start: float, waits: list[float]) -> None:
        self._positions.append((self._time, unit))
        self._is_report_pending = self._session.player == "http_tuned"
        self._playback = PlaybackCheck(self._context, self._report, self._session, unit, wait_start, waits)

    def _get_uptime(self, start: float) -> float:
        """Returns the time since `start` in which the servers that admit this player were up."""
        return self._context.observations.get_uptime(start, self._time, self._session.player != "library")

    def _end_unpause_wait(self) -> None:
        if self._unpause_request_time is not None:
            self._context.tally.record_maximum("max_unpause_wait_s", self._time - self._unpause_request_time)
        self._unpause_request_time = None

    def _end_headend_wait(self) -> None:
        if self._unanswered_since is None:
            return
        wait_s = self._get_uptime(self._unanswered_since)
        self._unanswered_since = None
        self._context.tally.record_maximum("max_headend_wait_s", wait_s)
        had_quorum = not self._overlaps_period(
            self._context.observations.quorum_losses, self._time - wait_s, self._time
        )
        if self._is_resuming and wait_s > RESUME_TIMEOUT_S and had_quorum:
            self._report(self._time, "refused_admitted_viewers", f"reconnect unanswered for {wait_s:.1f} s")

    def _overlaps_period(self, periods: list[tuple[int, float, float]], start: float, end: float) -> bool:
        return any(self._group in (group, None) and get_overlap(start, end, *period) for group, *period in periods)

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
