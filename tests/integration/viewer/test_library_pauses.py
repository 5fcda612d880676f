"""Pauses of the viewer library, also beyond their reservation."""

import signal
import time

from tests.support.api_calls import call_required_api, get_stream_state, sum_reservations
from tests.support.gateway_playback import start_playback
from tests.support.media_files import generate_film
from tests.support.players import LibraryPlayer
from tests.support.polling import poll_until, wait_until
from tests.support.title_transfers import ingest_title


def test_library_pauses_are_recorded(start_cluster):
    """After Viewer::Pause, a stream must have the state "paused", and its reservation must end after max_pause_s.
    Three viewers pause one second into a unit.
    """
    max_pause_s = 8
    cluster = start_cluster({"headend.admission.max_pause_s": max_pause_s})
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 1, 1))
    players = [LibraryPlayer(cluster, "viewer") for _ in range(3)]
    for player in players:
        player.send_commands("play film customer 0 0")
    stream_ids = [player.wait_for_event("admitted")["stream_id"] for player in players]
    for player in players:
        player.wait_for_event("unit")
    time.sleep(3)
    for player in players:
        player.send_commands("pause")
    time.sleep(1.5)
    states = [get_stream_state(cluster, stream_id) for _ in range(10) for stream_id in stream_ids]
    poll_until(lambda: sum_reservations(cluster) == 0, 3 * max_pause_s)
    reservation_count = sum_reservations(cluster)
    assert (
        set(states) == {"paused"} and reservation_count == 0
    ), f"{states.count('paused')} paused, {states.count('playing')} playing, reservation_count={reservation_count}"


def test_library_pauses_allow_ready_event_after_seek(start_cluster):
    """OnReadyToPlay must follow StreamSession::Seek, also if the player reports a pause before the units have arrived.
    The player seeks and states that it is paused, as after a drag of the seek bar during a pause. It then waits for
    OnReadyToPlay, as docs/viewer-library.md prescribes.
    """
    cluster = start_cluster()
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 1, 1))
    player = LibraryPlayer(cluster, "session")
    player.send_commands("play film customer 0 0")
    player.wait_for_event("opened")
    player.send_commands("seek 5 playback 10.03 paused")
    is_ready = bool(poll_until(lambda: player.list_events("ready"), 10))
    units = [event["index"] for event in player.list_events("received")]
    assert is_ready, f"is_ready={is_ready}, received units={units}"


def test_library_pauses_keep_position_after_lapse(start_cluster):
    """max_pause_s is 4 instead of 1,800. All nodes are up, and the viewer reaches them.
    Expected: the resume starts at the unit that was playing or the one before.
    """
    cluster = start_cluster({"headend.admission.max_pause_s": 4}, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.5, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("unit", 3)
    time.sleep(1)
    player.send_commands("pause")
    wait_until(lambda: sum_reservations(cluster) == 0, "end of the reservation", 30)
    time.sleep(1)
    cluster.kill_processes("headend-0")
    player.send_commands("unpause")
    time.sleep(4)
    player.process.kill()
    playing_unit = player.list_events("unit")[-1]["index"]
    cluster.start_processes("headend-0")
    wait_until(lambda: cluster.call_api("GET", f"/v1/streams/{stream_id}")[0] == 200, "lookup of the stream", 30)
    player = LibraryPlayer(cluster)
    player.send_commands(f"resume {stream_id}")
    resumed_unit = player.wait_for_event("unit")["index"]
    assert resumed_unit in (playing_unit, playing_unit - 1), resumed_unit


def test_library_pauses_allow_seek_after_lapse(start_cluster):
    """max_pause_s is 4 instead of 1,800. In one task, the player calls Seek, a durable SetPosition and
    SetPlayback(kPaused).
    Expected: both events follow, and the stored position is that of the seek.
    """
    cluster = start_cluster({"headend.admission.max_pause_s": 4}, group_size=3, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.7, 1))
    player = LibraryPlayer(cluster, "session")
    player.send_commands("play film customer 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("opened")
    player.send_commands("seek 0")
    player.wait_for_event("ready")
    player.send_commands("playback 0 paused")
    wait_until(lambda: get_stream_state(cluster, stream_id) == "stopped", "end of the reservation", 20)
    time.sleep(1)
    event_count = len(player.events)
    player.send_commands("seek 10 position 10 durable playback 20 paused")
    has_events = poll_until(
        lambda: {"ready", "durable"} <= {event["event"] for event in player.events[event_count:]}, 12
    )
    position_s = cluster.call_api("GET", f"/v1/streams/{stream_id}")[1]["position_s"]
    events = [event["event"] for event in player.events[event_count:]]
    assert has_events and position_s > 19, f"{events} and {position_s=}"


def test_library_pauses_keep_position_after_repeated_lapse(start_cluster):
    """max_pause_s is 4 instead of 1,800. All nodes are up, and the viewer reaches them.
    Expected: the resume starts at the unit that was playing or the one before.
    """
    cluster = start_cluster({"headend.admission.max_pause_s": 4}, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.5, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("unit", 3)
    time.sleep(1)
    player.send_commands("pause")
    wait_until(lambda: sum_reservations(cluster) == 0, "end of the reservation", 30)
    time.sleep(1)
    cluster.kill_processes("headend-0")
    player.send_commands("unpause")
    time.sleep(1.5)
    player.send_commands("pause")
    time.sleep(0.15)
    player.send_commands("unpause")
    time.sleep(4)
    player.process.kill()
    playing_unit = player.list_events("unit")[-1]["index"]
    cluster.start_processes("headend-0")
    wait_until(lambda: cluster.call_api("GET", f"/v1/streams/{stream_id}")[0] == 200, "lookup of the stream", 30)
    player = LibraryPlayer(cluster)
    player.send_commands(f"resume {stream_id}")
    resumed_unit = player.wait_for_event("unit")["index"]
    assert resumed_unit in (playing_unit, playing_unit - 1), resumed_unit


def test_library_pauses_end_after_second_lapse(start_cluster):
    """max_pause_s is 20 instead of 1,800. The head-end is stopped for 1 s, which delays the renewal; no node is
    faulty.
    Expected: the last unpause, with every server healthy, shows the next unit within 10 s.
    """
    cluster = start_cluster({"headend.admission.max_pause_s": 20}, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.3, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 0 0")
    player.wait_for_event("unit", 2)
    player.send_commands("pause")
    time.sleep(2)
    wait_until(lambda: sum_reservations(cluster) == 0, "end of the reservation", 40)
    time.sleep(2)
    cluster.signal_process("headend-0", signal.SIGSTOP)
    player.send_commands("unpause")
    time.sleep(0.3)
    player.send_commands("pause")
    time.sleep(0.7)
    cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(1)
    player.send_commands("pause")
    time.sleep(1)
    assert sum_reservations(cluster) == 1, "the renewal made no reservation"
    unit_count, unpause_time = len(player.list_events("unit")), time.monotonic()
    player.send_commands("unpause")
    units = poll_until(lambda: player.list_events("unit")[unit_count:], 28)
    wait_s = round(units[0]["time"] - unpause_time, 1) if units else float("inf")
    error_count = len(player.list_events("error"))
    assert wait_s < 10, f"wait_s={wait_s} error_count={error_count}"


def test_library_pauses_end_with_close_during_renewal(start_cluster):
    """max_pause_s is 4 instead of 1,800. The head-end pauses for 0.5 s around the unpause, as a long round trip would
    delay it.
    Expected: 4 s after Close, the stream is stopped.
    """
    cluster = start_cluster({"headend.admission.max_pause_s": 4}, group_size=3, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.7, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("unit")
    player.send_commands("pause")
    wait_until(lambda: get_stream_state(cluster, stream_id) == "stopped", "end of the reservation", 20)
    time.sleep(2)
    cluster.signal_process("headend-0", signal.SIGSTOP)
    player.send_commands("unpause")
    time.sleep(0.4)
    player.send_commands("close")
    time.sleep(0.1)
    cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(1)
    player.send_commands("close")
    time.sleep(4)
    state = get_stream_state(cluster, stream_id)
    assert state == "stopped", f"{state=}"


def test_library_pauses_end_with_destroyed_viewer(start_cluster):
    """Regression: a viewer that is closed and destroyed before it has any connection keeps its reservation for 30 s.
    Expected: the stream is `stopped` 3 s after Close().
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.2, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("admit film customer 2 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.send_commands("start close destroy")
    time.sleep(3)
    state = get_stream_state(cluster, stream_id)
    assert state == "stopped", f"state={state}"


def test_library_pauses_keep_reservation_with_stopped_owner(start_cluster):
    """The only head-end is stopped while a player reports `paused` and its gateway dies.
    Expected: the stream is still `paused` and reserved when reconnect_grace_s has passed three times.
    """
    grace_s = 3
    cluster = start_cluster({"headend.admission.reconnect_grace_s": grace_s}, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    playback = start_playback(cluster, "film")
    playback.report_position(9, "playing")
    time.sleep(1.5)
    cluster.signal_process("headend-0", signal.SIGSTOP)
    playback.report_position(11, "paused")
    time.sleep(1.5)
    cluster.kill_processes("gateway-0")
    time.sleep(1)
    cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(3 * grace_s)
    state = call_required_api(cluster, "GET", f"/v1/streams/{playback.stream_id}")["state"]
    reservation_count = call_required_api(cluster, "GET", "/v1/status")["groups"][0]["admitted_viewers"]
    assert (state, reservation_count) == ("paused", 1), f"state={state} admitted_viewers={reservation_count}"
