"""A subtitle file is omitted without a message if any other file, such as its ZIP archive, has the same stem.

Beside dune.mp4 are dune.en.srt, dune.de.srt and dune.de.zip.
Expected: two subtitle tracks, or a message that names dune.de.srt.
--control: there is no dune.de.zip.
"""
import shutil

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

with create_cluster() as cluster:
    film = encode_noise(cluster, "films/dune.mp4", 4)
    for language in ("en", "de"):
        film.with_name(f"dune.{language}.srt").write_text(f"1\n00:00:01,000 --> 00:00:02,000\n{language}\n")
    if not IS_CONTROL:
        shutil.make_archive(str(film.with_name("dune.de")), "zip", film.parent, "dune.de.srt")
    is_saved, output = cluster.attempt_ingest(film)
    check_setup(is_saved, output)
    track_count = len(HlsTitle(cluster, "dune").list_media_uris("SUBTITLES"))
exit_with_result(
    track_count == 2 or "dune.de.srt" in output,
    "2 subtitle tracks, or a message that names dune.de.srt",
    f"track_count={track_count} output={output!r}",
)
