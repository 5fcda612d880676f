"""Expected: a valid Matroska slide show (H.264 with B-frames, one picture every 4 s) is served with its own times.

Every served video frame and audio packet must have the same offset from its time in the source.
With --control, the same frames are in MP4.
"""
from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import ENCODER_OPTIONS, HlsTitle, create_cluster, list_packets, list_time_offsets

with create_cluster() as cluster:
    source_path = cluster.directory / ("slides.mp4" if IS_CONTROL else "slides.mkv")
    cluster.run_ffmpeg(
        "-f lavfi -i testsrc2=d=40:s=160x90:r=1/4,noise=alls=20:allf=t -f lavfi -i anoisesrc=d=40:r=48000:seed=1"
        f" {ENCODER_OPTIONS} -b_strategy 0 {source_path.name}"
    )
    cluster.ingest_title("slides", source_path)
    title = HlsTitle(cluster, "slides")
    video_offsets = list_time_offsets(list_packets(source_path, "v:0"), title.list_video_packets())
    audio_offsets = list_time_offsets(list_packets(source_path, "a:0"), title.list_audio_packets())
    check_setup(video_offsets and audio_offsets, "the title has no packets of the source")
    video_gap_s, audio_gap_s = (max(offsets) - min(offsets) for offsets in (video_offsets, audio_offsets))
    exit_with_result(
        max(video_gap_s, audio_gap_s) < 0.1,
        "no inserted gap",
        f"video_gap_s={video_gap_s:.2f} audio_gap_s={audio_gap_s:.2f}",
    )
