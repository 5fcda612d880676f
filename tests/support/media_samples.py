"""Small media files with the properties that commonly break packagers, generated with ffmpeg."""

import shlex
import subprocess
from pathlib import Path

SUBTITLES = (
    "1\n00:00:01,000 --> 00:00:02,500\nFish & <i>chips</i> --> 2 < 3\n\n"
    "2\n00:00:03,500 --> 00:00:05,000\nДруги ред\nsecond line\n"
)

H264 = "-c:v libx264 -preset veryfast -crf 30 -sc_threshold 0 -g 50"
HEVC = "-c:v libx265 -preset ultrafast -x265-params log-level=error:pools=1:scenecut=0:keyint=50"
VPX = "-deadline realtime -cpu-used 8 -g 50"
AAC = "-c:a aac -b:a 48k"
TWO_LANGUAGES = "-map 0 -map 1 -map 1 -ar:a:1 44100 -metadata:s:a:0 language=eng -metadata:s:a:1 language=fra"
WITH_SUBTITLES = "-i subtitles.srt"
FRAGMENTED = f"{H264} {AAC} -movflags frag_keyframe+delay_moov"

# File name -> ffmpeg arguments. Input 0 is video at 25 Hz and input 1 is mono audio at 48 kHz.
UNCHANGED_SAMPLES = {
    "late-start.ts": f"{H264} {AAC} {TWO_LANGUAGES} -output_ts_offset 3600",
    "timestamp-wrap.ts": f"{H264} {AAC} -output_ts_offset 95439",
    "ac3.m2ts": f"{H264} -c:a ac3",
    "hevc-eac3.ts": f"{HEVC} -c:a eac3",
    "constant-rate-mpeg2.ts": "-c:v mpeg2video -g 12 -bf 2 -c:a mp2 -muxrate 2M",
    "open-gop-mp3.ts": f"{H264} -x264-params open-gop=1:b-adapt=0 -c:a libmp3lame",
    "dts.ts": f"{H264} -c:a dca -strict -2",
    "opus.ts": f"{H264} -c:a libopus",
    "long-gop.ts": f"{H264} -g 250 {AAC}",
    "audio-tail.ts": f"{H264} {AAC} -vf trim=duration=2",
    "fragmented.mp4": f"{FRAGMENTED}+default_base_moof {TWO_LANGUAGES}",
    "absolute-offsets.mp4": f"{H264} {AAC} -movflags frag_keyframe+empty_moov",
    "implicit-offsets.mp4": f"{FRAGMENTED}+omit_tfhd_offset",
    "samples-in-moov.mp4": f"{H264} {AAC} -movflags frag_keyframe",
    "one-track-per-moof.mp4": f"{FRAGMENTED}+separate_moof+default_base_moof",
    "global-sidx.mp4": f"{FRAGMENTED}+dash+global_sidx",
    "sidx-per-fragment.mp4": f"{FRAGMENTED}+dash -frag_duration 500000",
    "fragment-per-frame.mp4": f"{FRAGMENTED}+frag_every_frame -bf 0",
    "smooth-streaming.ismv": f"{H264} -bf 0 {AAC}",
}
REMUXED_SAMPLES = {
    "b-frames.mp4": f"{H264} {AAC} -movflags faststart",
    "moov-last.mp4": f"{H264} {AAC} -x264-params open-gop=1:b-adapt=0",
    "long-fragments.mp4": f"{FRAGMENTED} -g 125",
    "irregular-gops.mp4": f"{H264} {AAC} -g 1000 -force_key_frames 0,0.4,0.44,1,6.2,6.96 -forced-idr 1",
    "variable-rate.mkv": f"{H264} {AAC} -vf \"select='not(between(t,1,4))+not(mod(n,7))'\" -fps_mode vfr",
    "slide-show.mp4": f"{H264} {AAC} -bf 0 -g 1 -vf fps=0.25",
    "late-ac3.mp4": f"{H264} -c:a ac3 -af atrim=duration=2,asetpts=PTS+5/TB",
    "late-video.mkv": f"{H264} {AAC} -vf trim=duration=3,setpts=PTS+4/TB",
    "audio-tail.mp4": f"{H264} {AAC} -vf trim=duration=2",
    "edit-list.mp4": f"{H264} {AAC} -output_ts_offset -1.4",
    "rotated.mp4": f"{H264} {AAC}",
    "one-frame.mp4": f"{H264} -an -frames:v 1",
    "hevc.mp4": f"{HEVC} -tag:v hev1 {AAC}",
    "av1-opus.webm": "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 50 -c:a libopus",
    "vp9-flac.mkv": f"-c:v libvpx-vp9 {VPX} -c:a flac",
    "vp8-vorbis.webm": f"-c:v libvpx {VPX} -c:a libvorbis",
    "live.mkv": f"{H264} -r 24000/1001 -c:a eac3 -ac 6 -live 1",
    "subtitles.mkv": f"{WITH_SUBTITLES} {H264} {AAC} {TWO_LANGUAGES} -map 2 -metadata:s:s language=srp",
    "pcm.mov": f"{H264} -c:a pcm_s16le",
    "prores.mov": "-c:v prores -c:a pcm_s24le -timecode 01:00:00:00",
    "mpeg4-mp3.avi": "-c:v mpeg4 -bf 2 -c:a libmp3lame",
    "h264-pcm.avi": f"{H264} -c:a pcm_s16le",
    "program-stream.mpg": "-c:v mpeg2video -bf 2 -c:a mp2",
    "timestamp-wrap.mpg": "-c:v mpeg2video -bf 2 -c:a ac3 -output_ts_offset 95440",
    "packed-b-frames.avi": "-c:v libxvid -bf 2 -c:a ac3",
    "flash.flv": f"{H264} {AAC}",
    "broadcast.mxf": "-c:v mpeg2video -bf 2 -c:a pcm_s16le",
}
SAMPLES = UNCHANGED_SAMPLES | REMUXED_SAMPLES
# Arguments that ffmpeg applies only when it copies the encoded streams.
COPY_ARGUMENTS = {"rotated.mp4": "-metadata:s:v rotate=90"}


def encode_media(path: Path, arguments: str, duration_s: float = 7) -> Path:
    """Write path with ffmpeg's output arguments. Every video frame is distinct."""
    (path.parent / "subtitles.srt").write_text(SUBTITLES)
    command = (
        f"ffmpeg -nostdin -loglevel error -y -f lavfi -i testsrc2=duration={duration_s}:size=320x180 "
        f"-f lavfi -i sine=duration={duration_s}:sample_rate=48000:beep_factor=4 {arguments} -threads 1"
    )
    subprocess.run([*shlex.split(command), path.absolute()], cwd=path.parent, check=True)
    return path


def generate_sample(directory: Path, name: str) -> Path:
    if name not in COPY_ARGUMENTS:
        return encode_media(directory / name, SAMPLES[name])
    source = encode_media(directory / f"source-{name}", SAMPLES[name])
    return encode_media(directory / name, f"-i {source.name} -map 2 -c copy {COPY_ARGUMENTS[name]}")
