"""A manifest whose segment files are a subset of another manifest's is dropped without a message.

theatrical.m3u8 lists four of the six segments of extended.m3u8. Both are arguments of one ingest.
Expected: two titles, or a message that names theatrical.m3u8.
--control: theatrical.m3u8 lists copies of the segments.
"""
import re
import shutil

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HLS_OPTIONS, create_cluster, encode_noise

with create_cluster() as cluster:
    encode_noise(cluster, "cuts/extended.m3u8", 12, options=HLS_OPTIONS)
    directory = cluster.directory / "cuts"
    playlist = re.sub(r"#EXTINF.*\nextended[45]\.ts\n", "", (directory / "extended.m3u8").read_text())
    if IS_CONTROL:
        playlist = playlist.replace("extended", "copy")
        for index in range(4):
            shutil.copy(directory / f"extended{index}.ts", directory / f"copy{index}.ts")
    (directory / "theatrical.m3u8").write_text(playlist)
    is_saved, output = cluster.attempt_ingest(directory / "theatrical.m3u8", directory / "extended.m3u8")
    titles = cluster.list_titles()
exit_with_result(
    "theatrical" in titles or "theatrical" in output,
    "the title theatrical, or a message that names it",
    f"is_saved={is_saved} titles={titles} output={output!r}",
)
