"""With max_streams=2, a viewer that plays two episodes in turn with a standard player revokes the account's other
viewer.

FFmpeg plays the first episode to its end and exits, and then plays the second. At most two viewers exist at any time.
Expected: the other viewer plays on. --control: there is only one episode.
"""
from clients_support import LibraryPlayer
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, run_command

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.5, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 2 0")
    player.wait_for_event("unit")
    for index in range(1 if IS_CONTROL else 2):
        cluster.ingest_title(title := f"episode{index}", cluster.generate_film("episode.mp4", 4, 0.5, index))
        url = cluster.run_cli("url", title, "--account", "customer", "--max-streams", 2, check=True).stdout.strip()
        run_command("ffmpeg", "-re", "-i", url, "-f", "null", "-")
    errors = [event["message"] for event in player.list_events("error")]
exit_with_result(not errors, "no error", errors)
