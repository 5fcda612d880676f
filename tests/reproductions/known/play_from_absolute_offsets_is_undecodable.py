"""The output of `play --from` is undecodable for fragmented MP4 with absolute data offsets, which is FFmpeg's default.

Expected: the output from 4.5 s of a film of 8 s has the source's last 100 frames, or ingest refuses the file or warns.
--control: the film is written with default_base_moof.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import create_cluster, encode_noise, list_packets

EXPECTED = "at least 100 frames of the source, a refusal or a warning"
with create_cluster() as cluster:
    flags = "frag_keyframe+empty_moov" + ("+default_base_moof" if IS_CONTROL else "")
    film, output_path = (
        encode_noise(cluster, "film.mp4", 8, options=f"-movflags {flags}"),
        cluster.directory / "played.mp4",
    )
    is_saved, output = cluster.attempt_ingest(film)
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    cluster.run_cli("play", "film", "--from", 4.5, "-o", output_path, check=True)
    source_hashes = {digest for _, digest in list_packets(film, "v:0")}
    frame_count = sum(digest in source_hashes for _, digest in list_packets(output_path, "v:0"))
exit_with_result(frame_count >= 100, EXPECTED, f"frame_count={frame_count}")
