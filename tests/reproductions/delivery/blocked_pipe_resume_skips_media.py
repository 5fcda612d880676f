"""The reader of `play -o -` stops reading in the middle of unit 2. Later the user ends `play`, and resumes the stream.

Expected: the resumed output starts at or before the first byte that the first `play` did not write.
--control: the reader keeps reading until `play` ends.
"""
import signal
import subprocess
import threading
import time

from delivery_support import TimedPlayer
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

with LocalCluster("--group-size", 3, "--gateways", 0, "--spares", 0) as cluster:
    film = cluster.generate_film("film.mp4", 30, 2, 1)
    cluster.ingest_title("film", film)
    source = film.read_bytes()
    player = TimedPlayer(cluster, "film", output_path="-", stdout=subprocess.PIPE)
    stream_id = player.wait_for_event("admitted")["stream_id"]
    output = player.process.stdout.read(len(source) * 45 // 300)  # 4.5 s of 30 s.
    interrupt_timer = threading.Timer(6, player.process.send_signal, [signal.SIGINT])
    interrupt_timer.start()
    if not IS_CONTROL:
        interrupt_timer.join()
        time.sleep(1)
    output += player.process.stdout.read()  # Includes what the pipe holds.
    check_setup(source.startswith(output), "the output is not a prefix of the source")

    rest_path = cluster.directory / "rest.mp4"
    resumed_player = TimedPlayer(cluster, "--resume", stream_id, output_path=rest_path)
    first_unit = resumed_player.wait_for_event("unit")["index"]
    time.sleep(1)
    rest = rest_path.read_bytes()
    resume_offset = source.find(rest[rest.index(b"moof") - 4 :])
    check_setup(resume_offset >= 0, "the resumed output is not a range of the source")
exit_with_result(
    resume_offset <= len(output),
    f"a resume at or before byte {len(output)}, where the first output ends",
    f"a resume at byte {resume_offset} (unit {first_unit})",
)
