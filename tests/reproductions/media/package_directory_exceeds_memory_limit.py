"""The memory of a directory ingest grows with the number of HLS packages, far beyond 256 MiB for each job.

Ingest keeps several copies of the segment lists of all packages from its start. The directory has 20 packages with the
segment count of a film of 2 h: 4 video variants and 2 audio tracks, each with 3,600 segments. To keep the script fast,
each segment is a byte range of one small file.
Expected: with --jobs 1, the peak resident memory is under 256 MiB, plus 128 MiB for the process.
--control: each playlist has 4 segments with the same bytes.
"""
import os
import shutil
import subprocess

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import create_cluster, encode_noise

PACKAGE_COUNT, SEGMENT_COUNT = 20, 4 if IS_CONTROL else 3600


def write_playlist(path, media_path):
    shutil.copy(media_path, path.with_suffix(".ts"))
    offsets = [media_path.stat().st_size * index // SEGMENT_COUNT for index in range(SEGMENT_COUNT + 1)]
    segments = "".join(
        f"#EXTINF:{2 / SEGMENT_COUNT:.6f},\n#EXT-X-BYTERANGE:{end - begin}@{begin}\n{path.stem}.ts\n"
        for begin, end in zip(offsets, offsets[1:])
    )
    path.write_text(f"#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-TARGETDURATION:2\n{segments}#EXT-X-ENDLIST\n")


with create_cluster() as cluster:
    video = encode_noise(cluster, "video.ts", 2, options="-an")
    audio = encode_noise(cluster, "audio.ts", 2, options="-vn")
    first_package = cluster.directory / "library/film-0"
    first_package.mkdir(parents=True)
    master_playlist = "#EXTM3U\n"
    for language in ("en", "de"):
        write_playlist(first_package / f"{language}.m3u8", audio)
        master_playlist += f'#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="{language}",URI="{language}.m3u8"\n'
    for index in range(4):
        write_playlist(first_package / f"video{index}.m3u8", video)
        master_playlist += f'#EXT-X-STREAM-INF:BANDWIDTH={index + 1}000000,AUDIO="a"\nvideo{index}.m3u8\n'
    (first_package / "master.m3u8").write_text(master_playlist)
    for index in range(1, PACKAGE_COUNT):
        shutil.copytree(first_package, first_package.with_name(f"film-{index}"))
    # A relative path gives the smallest result, because each path component costs memory.
    process = cluster.spawn_cli("ingest", "library", "--jobs", 1, cwd=cluster.directory, stdout=subprocess.DEVNULL)
    _, wait_status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(wait_status)
    check_setup(len(cluster.list_titles()) == PACKAGE_COUNT, f"ingest exited with status {process.returncode}")
peak_mib = usage.ru_maxrss // 1024
exit_with_result(peak_mib < 384, "a peak under 384 MiB", f"peak_mib={peak_mib}")
