"""`tracks add` refuses audio that ends over 1 s and 1% before the title, and adds only audio that the title lacks.

Trigger: a rendition with a lower bitrate is added to a title of 20 s. Its English audio ends after 5 s. With
--control, that audio is complete.
Expected: the command is refused, or HLS still offers English audio until the end of the title.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.publishing_support import ENCODER_OPTIONS, HlsTitle, PublishingCluster, list_packets

with PublishingCluster() as cluster:
    film = cluster.encode_noise("film.mp4", 20, options="-b:v 1M -metadata:s:a language=eng", size="320x180")
    cluster.ingest_title("film", film)
    audio_duration_s = 20 if IS_CONTROL else 5
    cluster.run_ffmpeg(f"-i film.mp4 -s 160x90 -af atrim=0:{audio_duration_s} {ENCODER_OPTIONS} -b:v 100k low.mp4")
    result = cluster.run_cli("tracks", "add", "film", cluster.directory / "low.mp4")

    title = HlsTitle(cluster, "film")
    end_times_s = [
        list_packets(title.download_track(media["URI"]), "a:0")[-1][0] for media in title.list_media("AUDIO")
    ]
    exit_with_result(
        min(end_times_s) > 19,
        "a refusal, or audio until 20 s",
        f"exit status {result.returncode}, stderr={result.stderr.strip()!r}, and audio tracks that end at "
        f"{[round(time_s, 1) for time_s in end_times_s]} s for {len(title.list_variant_uris())} renditions",
    )
