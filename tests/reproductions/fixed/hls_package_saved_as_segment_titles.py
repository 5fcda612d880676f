"""Directory ingest saves an HLS package of 30 s as one title for each of its five segments.

Expected: no segment becomes a title. The package is saved as one complete title, or skipped or refused with a message.
--control: the directory holds the film as one file.
"""

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    (cluster.directory / "library/film").mkdir(parents=True)
    cluster.generate_film("film.mp4", 30, 0.2, 1)
    package_options = "-f hls -hls_time 6 -hls_playlist_type vod library/film/index.m3u8"
    cluster.run_ffmpeg("-i film.mp4 -c copy " + ("library/film/film.ts" if IS_CONTROL else package_options))
    _, output = cluster.attempt_ingest(cluster.directory / "library")
    durations_s = {
        title["name"]: round(title["renditions"][0]["duration_us"] / 1e6)
        for title in cluster.call_api("GET", "/v1/titles")[1]["titles"]
    }
exit_with_result(
    list(durations_s.values()) == [30] or (not durations_s and output),
    "one title of 30 s, or no title and a message",
    f"durations_s={durations_s}",
)
