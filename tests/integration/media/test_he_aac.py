"""HE-AAC whose source signals only the AAC-LC core keeps its upper octave and its stereo image."""

import re
import subprocess
from pathlib import Path

import pytest

from tests.support.he_aac import HE_AAC_V1_FRAME, HE_AAC_V2_FRAME, mux_he_aac
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import SavedTitle, ingest_title
from tests.support.media_samples import H264, encode_media
from tests.support.mp4_editing import RELOCATABLE_FRAGMENTS

# The frame, its codec string, and the descriptor of an AudioSpecificConfig with hierarchical signalling.
VERSIONS = [(HE_AAC_V1_FRAME, "mp4a.40.5", "2b118800"), (HE_AAC_V2_FRAME, "mp4a.40.29", "eb098800")]
UPPER_OCTAVE = "firequalizer=gain='if(gt(f,12500),0,-200)'"


def measure_levels_db(audio: bytes, start_s: float, end_s: float, audio_filter: str = "anull") -> list[float]:
    """Returns the RMS levels of the left and the right channel."""
    filters = f"pan=stereo|c0=FL|c1=FR,{audio_filter},atrim={start_s}:{end_s},astats=measure_overall=none"
    command = ["ffmpeg", "-i", "-", "-vn", "-af", filters, "-f", "null", "-"]
    log = subprocess.run(command, input=audio, capture_output=True, check=True).stderr.decode()
    return [float(level) for level in re.findall(r"RMS level dB: (\S+)", log)][-2:]


def get_audio_codec(title: SavedTitle) -> str:
    return title.variants[0]["CODECS"].partition(",")[2]


def join_parts(paths: list[Path], suffix: str) -> Path:
    path = paths[0].with_name(f"film.{suffix}")
    if suffix == "ts":
        path.write_bytes(b"".join(part.read_bytes() for part in paths))
    else:
        body = "#EXT-X-DISCONTINUITY\n".join(f"#EXTINF:1,\n{part.name}\n" for part in paths)
        path.write_text(f"#EXTM3U\n{body}#EXT-X-ENDLIST\n")
    return path


@pytest.mark.sanitized
@pytest.mark.parametrize("name", ["film.ts", "film.mkv", "film.mp4", "film.mov", "film.flv", "fragmented.mp4"])
def test_extensions_are_signalled(cluster: LocalCluster, tmp_path: Path, name: str) -> None:
    arguments = f"{RELOCATABLE_FRAGMENTS} -bsf:a aac_adtstoasc" if name == "fragmented.mp4" else ""
    for frame, codec, configuration in VERSIONS:
        source = mux_he_aac(tmp_path / name, frame, 4, arguments)
        title, warnings = ingest_title(cluster, source)
        (audio,) = title.list_media("AUDIO")
        assert (warnings, get_audio_codec(title), audio["CHANNELS"], audio["SAMPLE-RATE"]) == ("", codec, "2", "48000")
        assert bytes.fromhex(configuration) in title.client.fetch_body("0/1/init.mp4")
        assert title.count_audio_frames() == [94]
        exported = cluster.export_title(name)
        assert exported == source.read_bytes() or bytes.fromhex(configuration) in exported[:2000]


@pytest.mark.parametrize("suffix", ["ts", "m3u8"])
def test_extension_that_starts_late_is_signalled(cluster: LocalCluster, tmp_path: Path, suffix: str) -> None:
    """The ADTS headers of both parts are equal."""
    parts = [
        encode_media(tmp_path / "0.ts", f"{H264} -s 160x90 -c:a aac -ac 1 -ar 24000", 4),
        mux_he_aac(tmp_path / "1.ts", HE_AAC_V2_FRAME, 2),
    ]
    title, warnings = ingest_title(cluster, join_parts(parts, suffix))
    assert (warnings, get_audio_codec(title)) == ("", "mp4a.40.29")
    left_db, right_db = measure_levels_db(title.fetch_track("0/1/playlist.m3u8"), 4.5, 5.5, UPPER_OCTAVE)
    assert left_db > right_db + 6 > -70


@pytest.mark.sanitized
@pytest.mark.parametrize("suffix", ["ts", "m3u8"])
@pytest.mark.parametrize("frames", [(HE_AAC_V2_FRAME, HE_AAC_V1_FRAME), (HE_AAC_V1_FRAME, HE_AAC_V2_FRAME)], ids="21")
def test_joined_versions_sound_like_their_sources(
    cluster: LocalCluster, tmp_path: Path, suffix: str, frames: tuple[bytes, bytes]
) -> None:
    parts = [mux_he_aac(tmp_path / f"{index}.ts", frames[index], 4 - 2 * index) for index in range(2)]
    title, warnings = ingest_title(cluster, join_parts(parts, suffix))
    assert "encoded again as AAC at 48000 Hz with 2 channels" in warnings
    audio = title.fetch_track("0/1/playlist.m3u8")
    for index, part in enumerate(parts):
        for audio_filter in ("anull", UPPER_OCTAVE):
            expected_db = measure_levels_db(part.read_bytes(), 0.5, 1.5, audio_filter)
            levels_db = measure_levels_db(audio, 4 * index + 0.5, 4 * index + 1.5, audio_filter)
            assert len(levels_db) == 2 and levels_db == pytest.approx(expected_db, abs=2)


def test_short_other_part_leaves_the_main_frames_unchanged(cluster: LocalCluster, tmp_path: Path) -> None:
    parts = [mux_he_aac(tmp_path / "0.ts", HE_AAC_V2_FRAME, 24), mux_he_aac(tmp_path / "1.ts", HE_AAC_V1_FRAME, 1)]
    title, warnings = ingest_title(cluster, join_parts(parts, "ts"))
    assert "1.0 s of it are encoded again as AAC at 24000 Hz with 1 channel" in warnings
    assert get_audio_codec(title) == "mp4a.40.29"
    assert title.fetch_track("0/1/playlist.m3u8").count(HE_AAC_V2_FRAME[7:]) == 562


def test_upmixed_track_keeps_the_extension(cluster: LocalCluster, tmp_path: Path) -> None:
    parts = [
        mux_he_aac(tmp_path / "0.ts", HE_AAC_V1_FRAME, 2),
        encode_media(tmp_path / "1.ts", f"{H264} -s 160x90 -c:a aac -af aformat=cl=5.1 -ar 24000", 4),
    ]
    title, warnings = ingest_title(cluster, join_parts(parts, "m3u8"))
    assert (warnings, get_audio_codec(title), title.list_attribute("AUDIO", "CHANNELS")) == ("", "mp4a.40.5", ["6"])
    expected_db = measure_levels_db(parts[0].read_bytes(), 0.5, 1.5, UPPER_OCTAVE)
    levels_db = measure_levels_db(title.fetch_track("0/1/playlist.m3u8"), 0.5, 1.5, UPPER_OCTAVE)
    assert levels_db == pytest.approx(expected_db, abs=1)
