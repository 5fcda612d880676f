"""`ingest --encode` discards the alpha channel, so fully transparent pixels show their stored color, without a
warning.

Promise: docs/media.md says that ingest names what it leaves out, and it warns about WebM's alpha channel.
Trigger: the pixels of a ProRes 4444 master are white with alpha 0.
Expected: the rendition is black there, as in QuickTime, or ingest warns. --control: the pixels are opaque and
black.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.media_support import HlsTitle, create_cluster

with create_cluster() as cluster:
    color = "black@1.0" if IS_CONTROL else "white@0.0"
    options = "-c:v prores_ks -profile:v 4444 -pix_fmt yuva444p10le"
    cluster.run_ffmpeg(f"-f lavfi -i color={color}:d=2:s=320x180,format=rgba {options} film.mov")
    is_saved, output = cluster.attempt_ingest(cluster.directory / "film.mov", "--encode")
    check_setup(is_saved, output)
    title = HlsTitle(cluster, "film")
    served_path = title.download_track(title.playback.list_variants()[0])
    max_luma = max(cluster.run_ffmpeg(f"-i {served_path.name} -frames:v 1 -pix_fmt gray -f rawvideo -"))
exit_with_result(
    max_luma < 32 or "warning" in output, "max_luma below 32, or a warning", f"max_luma={max_luma} {output!r}"
)
