"""Tracks of one language are joined across DASH periods by their order, so they can continue with another track's
content.

Both periods have an English main track (id 1) and an English commentary (id 2). The second lists the commentary first.
Expected: the main track has the main audio of both periods, or ingest refuses the package or warns.
--control: both periods have the same order.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise, list_packets

EXPECTED = "the main audio in the second period of the main track, a refusal or a warning"


def format_set(set_id, kind, role, file_name):
    return (
        f'<AdaptationSet id="{set_id}" mimeType="{kind}/mp4" lang="en">'
        f'<Role schemeIdUri="urn:mpeg:dash:role:2011" value="{role}"/>'
        f'<Representation id="{kind}-{role}" bandwidth="100000"><BaseURL>{file_name}</BaseURL></Representation>'
        "</AdaptationSet>"
    )


with create_cluster() as cluster:
    directory = cluster.directory / "film"
    text = '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT8S">'
    for period in range(2):
        sets = []
        for set_id, (kind, role) in enumerate((("video", "main"), ("audio", "main"), ("audio", "commentary"))):
            file_name = f"{kind}-{role}-{period}.mp4"
            options = ("-an" if kind == "video" else "-vn") + " -movflags dash -frag_duration 2000000"
            encode_noise(cluster, f"film/{file_name}", 4, 10 * period + set_id + 1, options)
            sets.append(format_set(set_id, kind, role, file_name))
        text += f'<Period duration="PT4S">{"".join(reversed(sets) if period and not IS_CONTROL else sets)}</Period>'
    (directory / "manifest.mpd").write_text(text + "</MPD>")
    is_saved, output = cluster.attempt_ingest(directory / "manifest.mpd")
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    served_digests = {digest for _, digest in HlsTitle(cluster, "film").list_audio_packets()}
    packet_counts = {
        role: sum(digest in served_digests for _, digest in list_packets(directory / f"audio-{role}-1.mp4", "a:0"))
        for role in ("main", "commentary")
    }
exit_with_result(packet_counts["main"] > packet_counts["commentary"], EXPECTED, f"packet_counts={packet_counts}")
