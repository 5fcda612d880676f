"""`play --from` writes undecodable audio for MPEG-TS whose AAC states its channel layout only in the first frame.

FFmpeg writes such a program config element for the layout 5.1(side), which is that of every decoded AC-3 5.1 track.
Expected: the audio of the output decodes. --control: the layout is 5.1, which each ADTS header states.
"""
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result


def count_audio_frames(path):
    command = ["ffmpeg", "-v", "quiet", "-i", path, "-map", "0:a:0", "-f", "framecrc", "-"]
    output = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout
    return sum(not line.startswith("#") for line in output.splitlines())


with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.encode_test_pattern(
        "film.ts", 12, f"-af aformat=channel_layouts={'5.1' if IS_CONTROL else '5.1(side)'}"
    )
    check_setup(count_audio_frames(film) > 500, "the source's audio does not decode")
    cluster.ingest_title("film", film)
    cluster.run_cli("play", "film", "--from", 7, "-o", cluster.directory / "output.ts", check=True)
    frame_count = count_audio_frames(cluster.directory / "output.ts")
exit_with_result(frame_count > 200, "over 200 audio frames", frame_count)
