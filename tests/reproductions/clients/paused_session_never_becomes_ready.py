"""OnReadyToPlay must follow StreamSession::Seek, also if the player reports a pause before the units have arrived.

The player seeks and states that it is paused, as after a drag of the seek bar during a pause. It then waits for
OnReadyToPlay, as docs/viewer-library.md prescribes. With --control, it does not report the pause.
"""
from clients_support import LibraryPlayer
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

with LocalCluster() as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 1, 1))
    player = LibraryPlayer(cluster, "session")
    player.send_commands("play film customer 0 0")
    player.wait_for_event("opened")
    player.send_commands("seek 5" if IS_CONTROL else "seek 5 playback 10.03 paused")
    is_ready = bool(wait_until(lambda: player.list_events("ready"), 10))
    units = [event["index"] for event in player.list_events("received")]
    exit_with_result(is_ready, "OnReadyToPlay within 10 s of Seek", f"is_ready={is_ready}, received units={units}")
