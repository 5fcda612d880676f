"""The frame numbers of a MicroDVD subtitle file are converted at 23.976 frames/s, whatever the film's frame rate is.

Beside a film of 25 frames/s, each cue is 4.3% late, which is 154 s after one hour.
Expected: the cue of frame 1000 starts at 40 s, or ingest warns about the file.
--control: the file's first line states the frame rate.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

with create_cluster() as cluster:
    film = encode_noise(cluster, "films/film.mp4", 46)
    header = "{1}{1}25.000\n" if IS_CONTROL else ""
    film.with_name("film.en.sub").write_text(header + "{25}{50}First\n{500}{525}Second\n{1000}{1025}Third\n")
    is_saved, output = cluster.attempt_ingest(film)
    if "film.en.sub" in output:
        exit_with_result(True, "a correct time or a warning", output)
    start_s, _ = HlsTitle(cluster, "film").list_cues()[-1]
exit_with_result(abs(start_s - 40) < 0.1, "start_s=40 or a warning", f"start_s={start_s} and no warning")
