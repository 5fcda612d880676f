"""A film whose brightness states its time, and the files that describe a title."""

import subprocess
from pathlib import Path

from tests.support.media_samples import AAC, H264

CHAPTERS = (
    "WEBVTT\n\n00:00:00.000 --> 00:00:20.000\nOpening\n\n"
    '00:00:20.000 --> 00:00:50.000\n&lt;img src=x&gt; "Филм" &amp;amp; {x} --&gt; 2\n'
)
CHAPTER_TITLES = ["Opening", '<img src=x> "Филм" &amp; {x} --> 2']
METADATA = '{"z": 123456789012345678901234567890, "a": "</script> \\u0000 ☃"}\n'
LEVELS_PER_SECOND = 3


def encode_clock_film(path: Path, duration_s: float = 61, options: str = "") -> Path:
    """Each frame is grey, at LEVELS_PER_SECOND times its time, on a scale from 0 to 255."""
    video = f"color=size=16x16:rate=25,geq=lum=16+T*{LEVELS_PER_SECOND}*219/255:cb=128:cr=128,scale=640:360,setsar=1"
    command = f"ffmpeg -nostdin -v error -f lavfi -i {video} -f lavfi -i sine=r=48000 -t {duration_s} {H264} {AAC}"
    subprocess.run([*command.split(), *options.split(), path], check=True, cwd=path.parent)
    return path


def read_clock(content: bytes, crop: str = "iw:ih:0:0") -> float:
    """Returns the time that the first picture of `content` shows in the area WIDTH:HEIGHT:X:Y."""
    graph = f"crop={crop},scale=1:1:flags=area+accurate_rnd+full_chroma_int,format=rgb24"
    command = f"ffmpeg -v error -i - -vf {graph} -frames:v 1 -f rawvideo -".split()
    return subprocess.run(command, input=content, capture_output=True, check=True).stdout[1] / LEVELS_PER_SECOND


def write_poster(path: Path, color: str = "red") -> Path:
    subprocess.run([*f"ffmpeg -v error -y -f lavfi -i color={color}:size=64x96 -frames:v 1".split(), path], check=True)
    return path


def write_detail_files(directory: Path) -> dict[str, Path]:
    """Returns a file for each of the options --chapters, --poster and --metadata."""
    (directory / "chapters.vtt").write_text(CHAPTERS)
    (directory / "metadata.json").write_text(METADATA)
    return {
        "chapters": directory / "chapters.vtt",
        "poster": write_poster(directory / "poster.png"),
        "metadata": directory / "metadata.json",
    }


def format_options(files: dict[str, Path]) -> list[str]:
    return [f"--{name}={path}" for name, path in files.items()]
