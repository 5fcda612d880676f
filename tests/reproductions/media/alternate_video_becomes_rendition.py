"""A DASH adaptation set with other pictures, such as a sign language video, becomes a bitrate of the main film.

The gateway lists both as variants, so a player switches between the two contents as its bandwidth changes.
Expected: each variant has the main video, or ingest refuses the package or warns.
--control: the MPD has only the main video.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise, list_packets

EXPECTED = "only variants with the main video, a refusal or a warning"
with create_cluster() as cluster:
    text = '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT4S"><Period>'
    for seed, role in enumerate(("main",) if IS_CONTROL else ("main", "sign"), 1):
        video = encode_noise(cluster, f"film/{role}.mp4", 4, seed, "-an -movflags dash+frag_keyframe")
        text += (
            f'<AdaptationSet mimeType="video/mp4"><Role schemeIdUri="urn:mpeg:dash:role:2011" value="{role}"/>'
            f'<Representation id="{role}" bandwidth="500000"><BaseURL>{video.name}</BaseURL></Representation>'
            "</AdaptationSet>"
        )
    video.with_name("manifest.mpd").write_text(text + "</Period></MPD>")
    is_saved, output = cluster.attempt_ingest(video.with_name("manifest.mpd"))
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    title, (_, main_digest) = HlsTitle(cluster, "film"), list_packets(video.with_name("main.mp4"), "v:0")[0]
    variant_count = len(title.playback.list_variants())
    has_main_video = [title.list_video_packets(index)[0][1] == main_digest for index in range(variant_count)]
exit_with_result(all(has_main_video), EXPECTED, f"has_main_video={has_main_video} and no warning")
