"""Masters as studios deliver them. Each has a moving pattern, and the color (128, 64, 32) of BT.709 at its top."""

from pathlib import Path

from tests.support.programs import run_command

_TO_YUV = "scale=out_color_matrix=bt709:out_range=tv,format=yuv422p10"
_BT709 = "-colorspace bt709 -color_primaries bt709 -color_trc bt709"
_TO_BT2020 = f"{_TO_YUV},zscale=min=bt709:pin=bt709:tin=bt709:m=bt2020nc:p=bt2020:npl=203"
_BT2020 = "-colorspace bt2020nc -color_primaries bt2020"
# The frame rate of the pattern, its filters, and the options of the output.
MASTERS = {
    "prores": ("24000/1001", _TO_YUV, _BT709),
    "interlaced": ("50", f"{_TO_YUV},interlace=lowpass=0", f"{_BT709} -flags +ildct -field_order tt"),
    "pq": ("25", f"{_TO_BT2020}:t=smpte2084", f"{_BT2020} -color_trc smpte2084"),
    "hlg": ("25", f"{_TO_BT2020}:t=arib-std-b67", f"{_BT2020} -color_trc arib-std-b67"),
    "wide_gamut": ("25", f"{_TO_BT2020}:t=bt709", f"{_BT2020} -color_trc bt709"),
}


def make_master(directory: Path, kind: str) -> Path:
    """Returns 7 s of ProRes and PCM. `kind` is a key of MASTERS."""
    frame_rate, filters, options = MASTERS[kind]
    pattern = f"smptebars=d=7:s=480x270:r={frame_rate},scroll=h=0.03,format=rgb24[bars];"
    pattern += f"color=0x804020:d=7:s=480x64:r={frame_rate},format=rgb24[top];[bars][top]overlay=format=rgb"
    path = directory / f"{kind}.mov"
    command = f"-f lavfi -i {pattern} -f lavfi -i sine=d=7:r=48000 -vf {filters} {options} -c:v prores_ks -ac 2"
    run_command("ffmpeg", "-v", "error", "-y", *command.split(), "-c:a", "pcm_s24le", path)
    return path
