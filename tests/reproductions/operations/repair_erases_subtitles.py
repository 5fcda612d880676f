"""An `ingest` without --replace erases a title's subtitles for good if two nodes of its group are briefly down.

Trigger: a title is saved with `ingest film.mp4 subtitles/film.en.srt --title film`. While two nodes of its group are
down, `titles --damaged` lists it, and the operator ingests the video again, as the help and the alert advise. The
nodes then return with intact disks.
Expected: the title still has its subtitle track, because only --replace may publish other content.
--control: the nodes stay up, and the same command answers "Already saved".
"""

from local_cluster import IS_CONTROL, LocalCluster, Playback, check_setup, exit_with_result, log_message, wait_until


def count_subtitle_tracks():
    playback = Playback(cluster, "film")
    track_count = playback.fetch_required_file("master.m3u8").count(b"TYPE=SUBTITLES")
    playback.report_position(0, "stopped")
    return track_count


with LocalCluster("--groups", 2, "--spares", 0) as cluster:
    film = cluster.generate_film("film.mp4", 10, 0.3, 1)
    subtitle_path = cluster.directory / "subtitles/film.en.srt"
    subtitle_path.parent.mkdir()
    subtitle_path.write_text("1\n00:00:01,000 --> 00:00:03,000\nHello\n")
    cluster.ingest_title("film", film, subtitle_path)
    check_setup(count_subtitle_tracks() == 1, "the title has no subtitle track")
    node_names = [] if IS_CONTROL else cluster.list_group_nodes(cluster.list_replica_groups("film")[0])[-2:]
    cluster.kill_processes(*node_names)
    if node_names:
        wait_until(lambda: "film" in cluster.run_cli("titles", "--damaged").stdout, 20, "damaged title")
    result = cluster.run_cli("ingest", film)
    cluster.start_processes(*node_names)
    cluster.wait_for_redundancy(2)
    is_erased = wait_until(lambda: sum(cluster.count_replicas().values()) == 1, 40)
    log_message(f"replica_counts={cluster.count_replicas()} has_one_replica={bool(is_erased)}")
    track_count = count_subtitle_tracks()
exit_with_result(
    track_count == 1,
    "1 subtitle track",
    f"{track_count} tracks after exit status {result.returncode}, stdout={result.stdout!r}, stderr={result.stderr!r}",
)
