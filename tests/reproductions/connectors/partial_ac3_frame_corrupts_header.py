"""A film whose AC-3 track starts inside a frame is saved with a corrupt MP4 header, so that nothing can play it.

The source is a DVD's VOB file from its tenth navigation pack on, as is any chapter or second VOB file: DVD packets are
not aligned with audio frames. It is ingested as it is, and as Matroska and MPEG-TS with H.264 and the copied audio.
Expected: ingest refuses a file, or FFmpeg decodes the video of its export and of its HLS stream.
--control: the VOB file starts at its first pack.
"""
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message

PACK_SIZE, SYSTEM_HEADER_CODE = 2048, b"\0\0\1\xbb"


def count_frames(path):
    command = ["ffmpeg", "-v", "quiet", "-i", path, "-map", "0:v:0", "-f", "framecrc", "-"]
    output = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout
    return sum(not line.startswith("#") for line in output.splitlines())


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    inputs = "-f lavfi -i testsrc2=d=20:s=320x180 -f lavfi -i sine=d=20:r=48000"
    cluster.run_ffmpeg(f"{inputs} -c:v mpeg2video -c:a ac3 -b:a 192k -f dvd whole.vob")
    data = (cluster.directory / "whole.vob").read_bytes()
    offsets = [offset for offset in range(0, len(data), PACK_SIZE) if data.startswith(SYSTEM_HEADER_CODE, offset + 14)]
    (cluster.directory / "film.vob").write_bytes(data[offsets[0 if IS_CONTROL else 10] :])
    for name in ("film.mkv", "film.ts"):
        cluster.run_ffmpeg(
            f"-v fatal -fflags +genpts -i film.vob -c:v libx264 -preset ultrafast -g 50 -c:a copy {name}"
        )
    failures = []
    for name in ("film.vob", "film.mkv", "film.ts"):
        source_count = count_frames(cluster.directory / name)
        check_setup(source_count > 250, f"{name} has {source_count} frames")
        if not cluster.attempt_ingest(cluster.directory / name, "--title", name)[0]:
            continue
        cluster.run_cli("export", name, "-o", cluster.directory / "export", check=True)
        url = cluster.run_cli("url", name, check=True).stdout.strip()
        for output, path in (("export", cluster.directory / "export"), ("HLS", url)):
            log_message(result := f"{output} of {name}: {(frame_count := count_frames(path))} of {source_count} frames")
            if frame_count < source_count - 25:
                failures.append(result)
exit_with_result(not failures, "all frames", ", ".join(failures) or "all frames")
