"""HLS loses the frames after a new PMT version in an MPEG-TS source.

Expected: HLS has all frames, or ingest refuses the file or prints a warning that names the PMT or program change.
--control: both halves of the file have the same PMT.
"""
import re
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result


def count_frames(stream_type, url):
    """Returns the decoded frame count of the first stream of `stream_type`, or 0."""
    options = f"-v quiet -select_streams {stream_type}:0 -count_frames -show_entries stream=nb_read_frames -of csv=p=0"
    result = subprocess.run(["ffprobe", *options.split(), url], capture_output=True, text=True, timeout=40)
    return int(match[0]) if (match := re.search(r"\d+", result.stdout)) else 0


# Title: (FFmpeg options of the first 4 s, options of the second 4 s, expected audio frame count).
CASES = {
    "swapped-pids": ("", "-tables_version 1 -map 1 -map 0", 378),
    "new-pids": ("", "-tables_version 1 -mpegts_start_pid 0x200", 378),
    "added-audio": ("-an", "-tables_version 1", 189),
}
if IS_CONTROL:
    CASES = {"unchanged": ("", "", 378)}
failures = []
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    for title, (first_options, second_options, expected_audio_count) in CASES.items():
        first_part = cluster.encode_test_pattern("first.ts", 4, first_options)
        second_part = cluster.encode_test_pattern("second.ts", 4, f"-output_ts_offset 4.1 {second_options}")
        film = cluster.directory / f"{title}.ts"
        film.write_bytes(first_part.read_bytes() + second_part.read_bytes())
        is_saved, output = cluster.attempt_ingest(film)
        if not is_saved or re.search(r"(?i)\bPMT\b|program", output):
            continue
        url = cluster.run_cli("url", title, check=True).stdout.strip()
        video_count, audio_count = count_frames("v", url), count_frames("a", url)
        if video_count != 200 or audio_count < expected_audio_count - 2:
            failures.append(f"{title}: {video_count}/200 video and {audio_count}/{expected_audio_count} audio frames")
exit_with_result(not failures, "all frames over HLS, a refusal or a PMT warning", ", ".join(failures) or "no such loss")
