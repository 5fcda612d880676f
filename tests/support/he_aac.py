"""HE-AAC frames, which no encoder in Debian's FFmpeg writes."""

import base64
from pathlib import Path

from tests.support.media_samples import H264, encode_media

# One ADTS frame each of generated 48 kHz stereo noise, with an SBR header. The left channel is louder than the right.
HE_AAC_V1_FRAME = base64.b64decode(
    "//FYgBnhTCEaBTFIbJte7c+eeOb51zru9651l4iVAihzfDr1qdubr3dLkL88dZ2HalBimaVlr2UXqQITLFTiOclQqkCm9KdOQjoIxs475iqkiveK"
    "w0Toh3hxnHhgSt7sPbBVwhWzcM4E4UBwOVjcSpzG4U1u96yrTJUqxxAms/AA1+vUX6ngCN9vlwStKSyUhJAoJKplCFplIiqEIhGiQxhUqIB2UXFU"
    "BOqkhpBQVpm94OwlUDeE71IAHLGoqqsC1ghmISy0vBOw1YQBAABw"
)
HE_AAC_V2_FRAME = base64.b64decode(
    "//FYQBRBAAE+NBnIYXEUQmJN3VVV1VSt0k3V1RCCME3POXXLWGuWumfPOMwxaaQWwvRkwhqyA5CveABtOKkuMOfLFdv92USv9fBSZeGa26FFUJx3"
    "H64/ZBZzCdm/hOd7eloLf1DzHDcsKHWPAS0UgPnCzberTHCanqm9o+TMsYY8187DclzMBvCt6kAGqqzWGgtCI4HLMi+SgWJQP9twaAAO"
)
HE_AAC_FRAME_DURATION_S = 2048 / 48000


def mux_he_aac(path: Path, frame: bytes, duration_s: float, arguments: str = "") -> Path:
    """Writes H.264 and repetitions of `frame`. In every container, FFmpeg signals only the core."""
    path.with_name("frames.aac").write_bytes(frame * round(duration_s / HE_AAC_FRAME_DURATION_S))
    return encode_media(path, f"-i frames.aac -map 0 -map 2 {H264} -s 160x90 -c:a copy {arguments}", duration_s)
