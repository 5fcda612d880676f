"""`ingest BACKUP` exits 0 without a warning, but does not restore the backup's subtitles.

Trigger: a title with a subtitle file is backed up. It is then saved again from the video alone, and the operator
restores the backup to get the subtitles back.
Expected: the title has the subtitles afterwards, or `ingest` fails or warns, as it does for a subtitle file.
--control: the title is deleted instead of being saved again.
"""

from local_cluster import IS_CONTROL, LocalCluster, Playback, check_setup, exit_with_result


def count_subtitle_tracks():
    return Playback(cluster, "film").fetch_required_file("master.m3u8").count(b"TYPE=SUBTITLES")


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    film = cluster.generate_film("film.mp4", 10, 0.3, 1)
    subtitle_path, backup_path = cluster.directory / "film.en.srt", cluster.directory / "film.stripecast"
    subtitle_path.write_text("1\n00:00:01,000 --> 00:00:03,000\nHello\n")
    cluster.run_cli("ingest", film, check=True)
    check_setup(count_subtitle_tracks() == 1, "the title has no subtitle track")
    cluster.run_cli("export", "film", "--backup", "-o", backup_path, check=True)
    subtitle_path.unlink()
    cluster.run_cli(*(["delete", "film"] if IS_CONTROL else ["ingest", film, "--replace"]), check=True)
    result = cluster.run_cli("ingest", backup_path)
    track_count = count_subtitle_tracks()
exit_with_result(
    track_count == 1 or result.returncode != 0 or bool(result.stderr),
    "1 subtitle track after the restore, or an error or warning",
    f"{track_count} tracks, exit status {result.returncode}, stdout={result.stdout!r}, stderr={result.stderr!r}",
)
