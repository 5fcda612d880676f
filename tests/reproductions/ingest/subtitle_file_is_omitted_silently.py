"""A subtitle file whose name starts with the film's stem is omitted without a message unless a dot follows the stem.

Beside dune.mp4 are dune_en.srt, "dune - French.srt", dune-de.vtt and dune.es.sbv, and the command is `ingest dune.mp4`.
Expected: each file becomes a track, or the command names it. --control: the names are dune.LANGUAGE.EXTENSION.
"""
from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

FILE_NAMES = ["dune_en.srt", "dune - French.srt", "dune-de.vtt", "dune.es.sbv"]
CONTROL_FILE_NAMES = ["dune.en.srt", "dune.French.srt", "dune.de.vtt", "dune.es.sub"]
SUBVIEWER_HEADER = "0:00:01.000,0:00:02.000\n"
HEADERS = {
    ".srt": "1\n00:00:01,000 --> 00:00:02,000\n",
    ".vtt": "WEBVTT\n\n00:01.000 --> 00:02.000\n",
    ".sbv": SUBVIEWER_HEADER,
    ".sub": SUBVIEWER_HEADER,
}

with create_cluster() as cluster:
    film = encode_noise(cluster, "films/dune.mp4", 4)
    paths = [film.with_name(name) for name in (CONTROL_FILE_NAMES if IS_CONTROL else FILE_NAMES)]
    for path in paths:
        path.write_text(f"{HEADERS[path.suffix]}{path.name}\n")
    is_saved, output = cluster.attempt_ingest(film)
    check_setup(is_saved, output)
    title = HlsTitle(cluster, "dune")
    cue_texts = [title.list_cues(index)[0][1] for index in range(len(title.list_media_uris("SUBTITLES")))]
omitted_names = [path.name for path in paths if path.name not in cue_texts and path.name not in output]
exit_with_result(not omitted_names, "a track or a message for each file", f"{omitted_names=} {output=}")
