"""A subtitle file is omitted without a message if its name is in another Unicode normalization form than the film's.

Both names look the same. Files copied from macOS often have decomposed names (NFD).
Expected: one subtitle track, or a message that names the file.
--control: both names are in NFC.
"""

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

with create_cluster() as cluster:
    film = encode_noise(cluster, "films/Am\u00e9lie.mp4", 4)
    stem = film.stem if IS_CONTROL else "Ame\u0301lie"
    film.with_name(f"{stem}.en.srt").write_text("1\n00:00:01,000 --> 00:00:02,000\nHello\n")
    is_saved, output = cluster.attempt_ingest(film)
    check_setup(is_saved, output)
    track_count = len(HlsTitle(cluster, film.stem).list_media_uris("SUBTITLES"))
exit_with_result(
    track_count == 1 or ".en.srt" in output,
    "1 subtitle track or a message",
    f"track_count={track_count} output={output!r}",
)
