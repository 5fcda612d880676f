"""All tracks share one timeline, and after a discontinuity they all get one offset.

Trigger: an HLS title has three parts, in each of which the audio ends 0.3 s before the video. `tracks add` then
gets the playlist of a dub with the same parts and the same timestamps as the first audio. With --control, a master
playlist gives all of them to `ingest`.
Expected: both audio tracks start their third part together, or the command refuses the playlist or warns.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.publishing_support import ENCODER_OPTIONS, HlsTitle, PublishingCluster, list_packets

with PublishingCluster() as cluster:
    for seed, name in enumerate(("video", "en", "fr")):
        for index in range(3):
            source = "testsrc2=d=6:s=160x90" if name == "video" else f"anoisesrc=d=5.7:r=48000:seed={10 * seed + index}"
            cluster.run_ffmpeg(f"-f lavfi -i {source} {ENCODER_OPTIONS} -bf 0 {name}-part{index}.ts")
        parts = "#EXT-X-DISCONTINUITY\n".join(f"#EXTINF:6,\n{name}-part{index}.ts\n" for index in range(3))
        (cluster.directory / f"{name}.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:6\n{parts}#EXT-X-ENDLIST\n")
    media_tags = [
        f'#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="{language}",LANGUAGE="{language}",URI="{language}.m3u8"\n'
        for language in (("en", "fr") if IS_CONTROL else ("en",))
    ]
    master = cluster.directory / "master.m3u8"
    master.write_text(
        "#EXTM3U\n" + "".join(media_tags) + '#EXT-X-STREAM-INF:BANDWIDTH=500000,AUDIO="audio"\nvideo.m3u8\n'
    )
    cluster.ingest_title("film", master)
    if not IS_CONTROL:
        result = cluster.run_cli("tracks", "add", "film", cluster.directory / "fr.m3u8", "--language", "fr")
        if result.stderr.strip():
            exit_with_result(True, "equal times, or a message", result.stderr)

    title, start_times_s = HlsTitle(cluster, "film"), {}
    for media in title.list_media("AUDIO"):
        times_s = {digest: time_s for time_s, digest in list_packets(title.download_track(media["URI"]), "a:0")}
        start_times_s[media["LANGUAGE"]] = round(
            times_s[list_packets(cluster.directory / f"{media['LANGUAGE']}-part2.ts", "a:0")[1][1]], 2
        )
    exit_with_result(
        abs(start_times_s["en"] - start_times_s["fr"]) < 0.05, "equal times of the third part", start_times_s
    )
