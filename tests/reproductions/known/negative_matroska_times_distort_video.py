"""HLS distorts the timing of a Matroska file whose first 0.5 s have negative timestamps, and ingest does not warn.

The times of those frames are guessed from 0 upward, and the next 0.5 s of frames are then presented at one instant.
Expected: consecutive frames stay 40 ms apart, or ingest refuses the file or warns.
--control: the timestamps start at +0.5 s.
"""

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

EXPECTED = "wrong_interval_count=0, a refusal or a warning"
with create_cluster() as cluster:
    options = f"-avoid_negative_ts disabled -output_ts_offset {0.5 if IS_CONTROL else -0.5}"
    is_saved, output = cluster.attempt_ingest(encode_noise(cluster, "film.mkv", 8, options=options))
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    times_s = [time_s for time_s, _ in HlsTitle(cluster, "film").list_video_packets()]
    check_setup(len(times_s) >= 180, f"frame_count={len(times_s)}")
wrong_interval_count = sum(abs(later - earlier - 0.04) > 0.005 for earlier, later in zip(times_s, times_s[1:]))
exit_with_result(wrong_interval_count == 0, EXPECTED, f"wrong_interval_count={wrong_interval_count}")
