"""All tracks share one timeline, and an added dub keeps its times from its first frame on.

Trigger: a dub in MPEG-TS has no frames from 60 to 75 s of a 30-minute title, so its shortened length stays within
the 1% that `tracks add` allows. With --control, the same frames and times are in an MP4 file.
Expected: the audio after the gap keeps its times, or the command refuses the file or warns.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.publishing_support import PublishingCluster, list_packets, list_time_offsets

with PublishingCluster() as cluster:
    cluster.run_ffmpeg(
        "-f lavfi -i testsrc2=d=1800:s=64x36:r=2 -c:v libx264 -preset ultrafast -g 4 -pix_fmt yuv420p film.mp4"
    )
    cluster.ingest_title("film", cluster.directory / "film.mp4")
    cluster.run_ffmpeg("-f lavfi -i anoisesrc=d=1800:r=8000:seed=3 -c:a aac -aac_coder fast -b:a 16k complete.m4a")
    cluster.run_ffmpeg(r"-i complete.m4a -c copy -bsf:a noise=amount=0:drop=between(pts*tb\,60\,75) dub.m4a")
    cluster.run_ffmpeg("-i dub.m4a -c copy dub.ts")
    dub = cluster.directory / ("dub.m4a" if IS_CONTROL else "dub.ts")
    source_packets = list_packets(dub, "a:0")
    check_setup(source_packets[-1][0] - source_packets[0][0] > 1799, f"{dub.name} has lost its gap")

    result = cluster.run_cli("tracks", "add", "film", dub, "--language", "fr")
    drift_s = 0
    if result.returncode == 0:
        cluster.run_cli("export", "film", "--all-tracks", "-o", cluster.directory / "export.mp4", check=True)
        offsets_s = list_time_offsets(source_packets, list_packets(cluster.directory / "export.mp4", "a:0"))
        drift_s = offsets_s[-1] - offsets_s[5]
    exit_with_result(
        abs(drift_s) < 0.2 or bool(result.stderr.strip()),
        "no shift after the gap, or a message",
        f"a shift of {drift_s:.1f} s, exit status {result.returncode} and stderr={result.stderr.strip()!r}",
    )
