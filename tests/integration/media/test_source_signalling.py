"""What a source's header or frames state about a track reaches the playlists, the init segments and the export."""

import json
import re
import struct
import subprocess
from pathlib import Path
from typing import Any

import pytest

from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import ingest_title
from tests.support.media_samples import AAC, H264, HEVC, WITH_SUBTITLES, encode_media
from tests.support.mp4_editing import RELOCATABLE_FRAGMENTS, append_to_boxes, make_box, replace_boxes

JOC_EXTENSION = bytes([1, 16])
THREE_TRACKS = f"{WITH_SUBTITLES} {H264} {AAC} -map 0 -map 1 -map 1 -map 2"


def probe_streams(content: bytes) -> list[dict[str, Any]]:
    command = "ffprobe -v error -show_streams -of json -"
    return list(json.loads(subprocess.check_output(command.split(), input=content))["streams"])


def add_joc_extension(stream: bytes) -> bytes:
    """Adds `addbsi` to each E-AC-3 frame from FFmpeg's encoder. The checksums become invalid, which decoders accept."""
    flag_index = 53
    output = b""
    while stream:
        word_count = (int.from_bytes(stream[2:4]) & 0x7FF) + 1
        bits = "".join(f"{byte:08b}" for byte in stream[: 2 * word_count])
        extension = f"1{len(JOC_EXTENSION) - 1:06b}{int.from_bytes(JOC_EXTENSION):016b}"
        bits = f"{bits[:21]}{word_count + 1:011b}{bits[32:flag_index]}{extension}{bits[flag_index + 1 :]}"
        output += (int(bits, 2) << 10).to_bytes(2 * word_count + 4)
        stream = stream[2 * word_count :]
    return output


@pytest.mark.sanitized
def test_dolby_atmos_is_kept(cluster: LocalCluster, tmp_path: Path) -> None:
    audio = encode_media(tmp_path / "audio.eac3", "-ac 6", 2)
    plain_frames = audio.read_bytes()
    arguments = f"-i audio.eac3 -map 0 -map 2 {H264} -c:a copy"
    audio.write_bytes(add_joc_extension(plain_frames))
    for name in ("film.mp4", "film.mov", "film.mkv", "film.ts", "film.m3u8", "fragmented.mp4"):
        container = {"fragmented.mp4": RELOCATABLE_FRAGMENTS, "film.m3u8": "-hls_playlist_type vod"}.get(name, "")
        source = encode_media(tmp_path / name, f"{arguments} {container}", 2)
        title, _ = ingest_title(cluster, source)
        assert title.list_attribute("AUDIO", "CHANNELS") == ["16/JOC"], name
        assert b'"JOC"' in title.client.fetch_body("manifest.mpd")
        assert title.client.fetch_body("0/1/init.mp4").partition(b"dec3")[2][5:7] == JOC_EXTENSION
    assert cluster.export_title("film.mkv").partition(b"dec3")[2][5:7] == JOC_EXTENSION
    for frames, expected in ((plain_frames * 2, "6"), (plain_frames + add_joc_extension(plain_frames) * 2, "16/JOC")):
        audio.write_bytes(frames)
        title, _ = ingest_title(cluster, encode_media(tmp_path / "film.ts", arguments, 6))
        assert title.list_attribute("AUDIO", "CHANNELS") == [expected]


@pytest.mark.parametrize(
    "entry_type, profile, compatibility_id, expected",
    [("dvh1", 5, 0, "dvh1"), ("dvhe", 5, 0, "dvh1"), ("hev1", 5, 0, "dvh1"), ("hvc1", 8, 1, "hvc1")],
)
def test_dolby_vision_entry_matches_its_codec_string(
    cluster: LocalCluster, tmp_path: Path, entry_type: str, profile: int, compatibility_id: int, expected: str
) -> None:
    source = encode_media(tmp_path / "film.mp4", f"{HEVC} -pix_fmt yuv420p10le -tag:v hvc1 -an", 2)
    record = bytes([1, 0, profile << 1, 3 << 3 | 5, compatibility_id << 4]) + bytes(19)
    box = make_box("dvcC" if profile == 5 else "dvvC", record)
    replace_boxes(source, "hvc1", lambda payload: make_box(entry_type, payload + box))
    for path in (source, encode_media(tmp_path / "film.mkv", "-i film.mp4 -map 2 -c copy -tag:v hvc1")):
        title, _ = ingest_title(cluster, path)
        assert title.variants[0]["CODECS"].startswith(expected)
        for header in (title.client.fetch_body("0/0/init.mp4"), cluster.export_title(path.name)):
            assert header.partition(b"stsd")[2][12:16].decode() == expected and box in header
        assert title.count_video_frames() == 50


@pytest.mark.sanitized
@pytest.mark.parametrize("name, arguments", [("film.mp4", ""), ("film.mov", ""), ("film.mp4", RELOCATABLE_FRAGMENTS)])
def test_mp4_names_languages_and_roles_are_kept(
    cluster: LocalCluster, tmp_path: Path, name: str, arguments: str
) -> None:
    labels = "-metadata:s language=por -metadata:s:a:1 handler_name=Realizador"
    source = encode_media(tmp_path / name, f"{THREE_TRACKS} -c:s mov_text {labels} {arguments}", 6)
    tags = [make_box("elng", bytes(4) + tag + b"\0") for tag in (b"pt-BR", b"pt-PT", b"zh-Hant")]
    append_to_boxes(source, "mdia", b"", *tags)
    user_data = [
        make_box("name", "Versão".encode()) + make_box("tagc", b"public.accessibility.describes-video"),
        make_box("kind", bytes(4) + b"urn:mpeg:dash:role:2011\0karaoke\0"),
        make_box("titl", bytes(6) + "\ufeff繁體\0".encode("utf-16-be")),
    ]
    append_to_boxes(source, "trak", b"", *(make_box("udta", boxes) for boxes in user_data))
    (tmp_path / "export.mp4").touch()
    for path in (source, tmp_path / "export.mp4"):
        title, _ = ingest_title(cluster, path)
        audio = [(tag["NAME"], tag["LANGUAGE"], tag.get("CHARACTERISTICS")) for tag in title.list_media("AUDIO")]
        assert audio == [("Versão", "pt-BR", "public.accessibility.describes-video"), ("Realizador", "pt-PT", None)]
        if path == source:
            assert [(tag["NAME"], tag["LANGUAGE"]) for tag in title.list_media("SUBTITLES")] == [("繁體", "zh-Hant")]
            assert b'value="karaoke"' in title.client.fetch_body("manifest.mpd")
            (tmp_path / "export.mp4").write_bytes(cluster.export_title(name))


def test_default_handler_names_are_not_track_names(cluster: LocalCluster, tmp_path: Path) -> None:
    names = ["SoundHandler", "Core Media Audio", "ISO Media file produced by X", "a.aac@GPAC2", "AAC audio", "Track 2"]
    names += ["Gestionnaire de média sonore Apple", "Vireo Ears v2.5.3", "Acme Audio", "Acme.AAC", "AcmeAudio"]
    arguments = " ".join(f"-map 1 -metadata:s:a:{index} 'handler_name={name}'" for index, name in enumerate(names))
    arguments += " -metadata:s:v 'handler_name=Acme AcmeVideo'"
    source = encode_media(tmp_path / "film.mp4", f"{H264} {AAC} -map 0 {arguments} -metadata:s:a language=eng", 1)
    assert all(
        name.startswith("eng") for name in map(str, ingest_title(cluster, source)[0].list_attribute("AUDIO", "NAME"))
    )


def test_matroska_cropping_is_named_as_left_out(cluster: LocalCluster, tmp_path: Path) -> None:
    source = encode_media(tmp_path / "film.mkv", f"{H264} {AAC} -color_range tv -colorspace bt709 -write_crc32 0", 1)
    assert cluster.run("ingest", source, "--title", "whole").stderr == ""
    # PixelCropTop replaces the Colour, and a Void element fills the rest.
    content = source.read_bytes()
    offset = content.index(b"\x55\xb0")
    size = 3 + (content[offset + 2] & 0x7F)
    crop = b"\x54\xbb\x81\x10" + bytes([0xEC, 0x80 + size - 6]) + bytes(size - 6)
    source.write_bytes(content[:offset] + crop + content[offset + size :])
    assert "the cropping (PixelCrop) of" in cluster.run("ingest", source, "--title", "cropped").stderr


@pytest.mark.sanitized
def test_matroska_language_tags_and_rotation_are_kept(cluster: LocalCluster, tmp_path: Path) -> None:
    labels = "-metadata:s:a language=spa -metadata:s:a:1 title=_es-419 -metadata:s:s title=_sr-Latn"
    source = encode_media(
        tmp_path / "film.mkv",
        f"{THREE_TRACKS} {labels} -color_range tv -colorspace bt709 -color_trc bt709 -write_crc32 0",
        6,
    )
    content = source.read_bytes()
    # Each new element replaces one of equal size: LanguageBCP47 a Name, and Projection the Colour.
    for tag in (b"es-419", b"sr-Latn"):
        name_element = b"\x53\x6e" + bytes([0x81 + len(tag)]) + b"_" + tag
        content = content.replace(name_element, b"\x22\xb5\x9d" + bytes([0x80 + len(tag)]) + tag)
    offset = content.index(b"\x55\xb0") + 3
    size = content[offset - 1] & 0x7F
    projection = b"\x76\x75\x84" + struct.pack(">f", 90) + bytes([0xEC, 0x80 + size - 9]) + bytes(size - 9)
    source.write_bytes(
        content[: offset - 3] + b"\x76\x70" + content[offset - 1 : offset] + projection + content[offset + size :]
    )
    title, _ = ingest_title(cluster, source)
    assert title.list_attribute("AUDIO", "LANGUAGE") == ["es", "es-419"]
    assert title.list_attribute("SUBTITLES", "LANGUAGE") == ["sr-Latn"]
    assert probe_streams(title.fetch_track("0/0/playlist.m3u8"))[0]["side_data_list"][0]["rotation"] == 90


def test_transport_stream_with_a_language_for_each_channel_gets_the_first(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    source = encode_media(tmp_path / "film.ts", f"{H264} {AAC} -metadata:s:a language=deu,fra", 1)
    assert ingest_title(cluster, source)[0].list_attribute("AUDIO", "LANGUAGE") == ["de"]


def test_language_tags_keep_all_subtags(cluster: LocalCluster, tmp_path: Path) -> None:
    tags = ["zh-Hant-HK", "de-CH-1996", "ca-ES-valencia", "en-x-pirate", "yue", "fre-ca"]
    arguments = " ".join(f"-map 1 -metadata:s:a:{index} language={tag}" for index, tag in enumerate(tags))
    title, _ = ingest_title(cluster, encode_media(tmp_path / "film.mkv", f"{H264} {AAC} -map 0 {arguments}", 1))
    assert title.list_attribute("AUDIO", "LANGUAGE") == [*tags[:-1], "fr-CA"]


def test_export_of_a_package_has_the_labels_of_its_manifest(cluster: LocalCluster, tmp_path: Path) -> None:
    for name, arguments in (("video", f"{H264} -an"), ("audio", f"{AAC} -vn")):
        encode_media(tmp_path / f"{name}.m3u8", f"{arguments} -hls_playlist_type vod", 2)
    (tmp_path / "film.m3u8").write_text(
        '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="Québec",LANGUAGE="fr-CA",URI="audio.m3u8"\n'
        '#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"\nvideo.m3u8\n'
    )
    ingest_title(cluster, tmp_path / "film.m3u8")
    exported = cluster.export_title("film.m3u8")
    tags = probe_streams(exported)[1]["tags"]
    assert (tags["language"], tags["handler_name"]) == ("fra", "Québec") and b"elng\0\0\0\0fr-CA\0" in exported


def test_captions_have_the_labels_of_their_manifest(cluster: LocalCluster, tmp_path: Path) -> None:
    captions = b"\xb5\0\x31GA94\3\x44\xff" + bytes.fromhex("fd1520 fdc1c2 ff0242 fe4142 ff")  # CC3 and service 2.
    unit = b"\0\0\1\6\4" + bytes([len(captions)]) + captions + b"\x80"
    raw = encode_media(tmp_path / "raw.h264", f"{H264} -bf 0 -an", 2)
    raw.write_bytes(unit.join(re.split(b"(?=\0\0\1[\x65\x41])", raw.read_bytes())))
    encode_media(tmp_path / "video.mp4", f"-i raw.h264 -map 2 -c copy {RELOCATABLE_FRAGMENTS}")
    (tmp_path / "video.m3u8").write_text("#EXTM3U\n#EXTINF:2,\nvideo.mp4\n#EXT-X-ENDLIST\n")
    (tmp_path / "film.m3u8").write_text(
        '#EXTM3U\n#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="Español",LANGUAGE="es-MX",INSTREAM-ID="CC3"\n'
        '#EXT-X-STREAM-INF:BANDWIDTH=1,RESOLUTION=320x180,CLOSED-CAPTIONS="c"\nvideo.m3u8\n'
    )
    (tmp_path / "film.mpd").write_text(
        '<MPD mediaPresentationDuration="PT2S"><Period><AdaptationSet mimeType="video/mp4">'
        '<Accessibility schemeIdUri="urn:scte:dash:cc:cea-608:2015" value="eng;spa"/>'
        '<Accessibility schemeIdUri="urn:scte:dash:cc:cea-708:2015" value="2=lang:deu,war:1"/>'
        '<Representation id="0"><BaseURL>video.mp4</BaseURL></Representation></AdaptationSet></Period></MPD>'
    )
    for name, expected_labels, expected_values in (
        ("film.m3u8", [("Español", "es-MX"), ("SERVICE2", None)], ["CC3=es-MX", "2=lang:und"]),
        ("film.mpd", [("CC3", "es"), ("SERVICE2", "de")], ["CC3=es", "2=lang:de"]),
    ):
        title, _ = ingest_title(cluster, tmp_path / name)
        assert [(tag["NAME"], tag.get("LANGUAGE")) for tag in title.list_media("CLOSED-CAPTIONS")] == expected_labels
        descriptors = title.fetch_adaptation_sets("video")[0].findall("{*}Accessibility")
        assert [descriptor.get("value") for descriptor in descriptors] == expected_values


def test_dts_keeps_its_sample_entry(cluster: LocalCluster, tmp_path: Path) -> None:
    source = encode_media(tmp_path / "film.mp4", f"{H264} -c:a dca -strict -2", 1)
    configuration = make_box("ddts", (48000).to_bytes(4) + bytes(16))
    replace_boxes(source, "mp4a", lambda payload: make_box("dtsc", payload[:28] + configuration))
    title, _ = ingest_title(cluster, source)
    assert title.variants[0]["CODECS"].endswith(",dtsc") and configuration in title.client.fetch_body("0/1/init.mp4")
    assert title.count_audio_frames() == [94]


def test_picture_description_is_kept(cluster: LocalCluster, tmp_path: Path) -> None:
    source = encode_media(tmp_path / "film.mp4", f"{HEVC} -tag:v hvc1 -an", 1)
    boxes = [
        make_box("clap", struct.pack(">8I", 300, 1, 170, 1, 0, 1, 0, 1)),
        make_box("amve", struct.pack(">IHH", 3140000, 15635, 16450)),
        make_box("mdcv", struct.pack(">8H2I", 13250, 34500, 7500, 3000, 34000, 16000, 15635, 16450, 10**7, 50)),
        make_box("clli", struct.pack(">2H", 1000, 400)),
    ]
    append_to_boxes(source, "hvc1", b"".join(boxes))
    init_segment = ingest_title(cluster, source)[0].client.fetch_body("0/0/init.mp4")
    assert [box in init_segment for box in boxes] == [True] * len(boxes)
    # Only the container states the transfer of VP9, and this one states nothing else.
    source = encode_media(tmp_path / "film.webm", "-c:v libvpx-vp9 -cpu-used 8 -color_trc arib-std-b67 -an", 0.2)
    ingest_title(cluster, source)
    assert probe_streams(cluster.export_title(source.name))[0]["color_transfer"] == "arib-std-b67"


@pytest.mark.parametrize(
    "name, arguments, expected_warnings",
    [
        (
            "film.mov",
            "-c:v prores -c:a pcm_s24le",
            ["(prores) is saved, but no browser", "(pcm_s24le) is saved, but no"],
        ),
        ("film.ts", "-c:v mpeg2video -c:a mp2", ["(mpeg2video) is saved, but no browser", "(mp2) is saved, but no"]),
        ("film.webm", "-c:v libvpx-vp9 -cpu-used 8 -pix_fmt yuva420p -s 32x32 -an", ["the alpha channel"]),
        ("film.mp4", f"{H264} -af aformat=cl=5.1(side) {RELOCATABLE_FRAGMENTS}", ["custom channel layout"]),
        ("film.mp4", f"{H264} -an -bf 3 -x264-params open-gop=1:b-adapt=0:b-pyramid=2:keyint=24", ["open GOPs"]),
        ("film.mp4", f"{H264} -an -bf 3 -x264-params open-gop=1:b-adapt=0:b-pyramid=0:keyint=24", []),
        ("film.mkv", f"{HEVC} -c:a ac3", []),
    ],
)
def test_what_browsers_cannot_play_is_named(
    cluster: LocalCluster, tmp_path: Path, name: str, arguments: str, expected_warnings: list[str]
) -> None:
    warnings = ingest_title(cluster, encode_media(tmp_path / name, arguments, 3))[1].splitlines()
    assert len(warnings) == len(expected_warnings), warnings
    assert all(expected in warning for expected, warning in zip(expected_warnings, warnings)), warnings
