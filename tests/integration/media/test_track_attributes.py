"""Playlists and manifests state the properties by which players choose and group tracks."""

import re
from pathlib import Path
from xml.etree.ElementTree import Element

import pytest

from tests.support.hls_conformance import check_presentation
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import ingest_title
from tests.support.media_samples import AAC, H264, HEVC, TWO_LANGUAGES, VPX, WITH_SUBTITLES, encode_media

BT2020 = "-pix_fmt yuv420p10le -color_primaries bt2020 -colorspace bt2020nc"
PQ = f"{BT2020} -color_trc smpte2084"
HLG = f"{BT2020} -color_trc arib-std-b67"


def list_values(adaptation_set: Element, element_name: str) -> list[str]:
    return [element.attrib["value"] for element in adaptation_set.findall(f"{{*}}{element_name}")]


def test_video_is_described_and_grouped_by_codec_and_range(cluster: LocalCluster, tmp_path: Path) -> None:
    encodes = [
        (H264, "SDR", "avc1.64000c"),
        (f"{H264} -s 240x180 -aspect 16:9 -r 24000/1001 -flags +ildct", "SDR", "avc1.640015"),
        (HEVC, "SDR", "hvc1.1.6.L60.90"),
        (f"{HEVC} {PQ}", "PQ", "hvc1.2.4.L60.90"),
        (f"{HEVC} {HLG}", "HLG", "hvc1.2.4.L60.90"),
        (f"-c:v libvpx-vp9 {VPX} {HLG}", "HLG", "vp09.02.11.10.01.09.18.09.00"),
        (f"-c:v libaom-av1 -usage realtime -cpu-used 8 {PQ}", "PQ", "av01.0.00M.10.0.110.09.16.09.0"),
        ("-c:v mpeg4", "SDR", "mp4v.20.1"),
    ]
    paths = [encode_media(tmp_path / f"{index}.mp4", f"{encode[0]} -an", 1) for index, encode in enumerate(encodes)]
    title, _ = ingest_title(cluster, *paths)
    assert [(tag["VIDEO-RANGE"], tag["CODECS"]) for tag in title.variants] == [encode[1:] for encode in encodes]
    assert {(tag["RESOLUTION"], tag["CLOSED-CAPTIONS"]) for tag in title.variants} == {("320x180", "NONE")}
    sets = title.fetch_adaptation_sets("video")
    assert [len(video.findall("{*}Representation")) for video in sets] == [2, 1, 1, 1, 1, 1, 1]
    assert list_values(sets[2], "SupplementalProperty") == ["9", "16", "9"] and sets[0].get("par") == "16:9"
    anamorphic = sets[0].findall("{*}Representation")[1]
    assert [anamorphic.get(name) for name in ("sar", "frameRate", "scanType")] == ["4:3", "24000/1001", "interlaced"]


def test_only_closed_gops_are_declared_independent(cluster: LocalCluster, tmp_path: Path) -> None:
    for is_open in (0, 1):
        path = encode_media(tmp_path / "film.ts", f"{H264} -an -x264-params open-gop={is_open}:b-adapt=0")
        assert ("#EXT-X-INDEPENDENT-SEGMENTS" in ingest_title(cluster, path)[0].client.master_playlist) != is_open


def test_dolby_vision_is_declared(cluster: LocalCluster, tmp_path: Path) -> None:
    path = encode_media(tmp_path / "film.mp4", f"{HEVC} {HLG} -an -movflags frag_keyframe+empty_moov", 1)
    content = path.read_bytes()
    offset = content.index(b"colr")
    for profile, compatibility_id, expected in (
        (8, 4, ["hvc1.2.4.L60.90", "dvh1.08.03/db4h", "HLG"]),
        (5, 0, ["dvh1.05.03", None, "PQ"]),
    ):
        box = b"dvcC\1\0" + bytes([profile << 1, 3 << 3 | 5, compatibility_id << 4])
        path.write_bytes(content[:offset] + box + content[offset + len(box) :])
        (variant,) = ingest_title(cluster, path)[0].variants
        assert [variant.get(name) for name in ("CODECS", "SUPPLEMENTAL-CODECS", "VIDEO-RANGE")] == expected


def test_roles_are_declared(cluster: LocalCluster, tmp_path: Path) -> None:
    arguments = f"{WITH_SUBTITLES} {H264} {AAC} -map 0"
    for index, disposition in enumerate(("visual_impaired", "default", "comment", "dub")):
        arguments += f" -map 1 -disposition:a:{index} {disposition}"
    for index, disposition in enumerate(("forced", "hearing_impaired", "default")):
        arguments += f" -map 2 -disposition:s:{index} {disposition}"
    title, _ = ingest_title(cluster, encode_media(tmp_path / "film.mkv", arguments))
    assert title.list_attribute("AUDIO", "CHARACTERISTICS") == [
        "public.accessibility.describes-video",
        None,
        "public.auxiliary-content",
        "public.translation.dubbed",
    ]
    assert title.list_attribute("AUDIO", "AUTOSELECT") == ["YES", "YES", "NO", "NO"]
    assert title.list_attribute("SUBTITLES", "FORCED") == ["YES", None, None]
    assert title.list_attribute("SUBTITLES", "DEFAULT") == ["NO", "NO", "YES"]
    assert title.list_attribute("SUBTITLES", "AUTOSELECT") == ["YES"] * 3
    assert "describes-music-and-sound" in title.list_media("SUBTITLES")[1]["CHARACTERISTICS"]
    sets = title.fetch_adaptation_sets("audio") + title.fetch_adaptation_sets("text")
    assert [" ".join(list_values(element, "Role")) for element in sets] == [
        "alternate description",
        "main",
        "alternate commentary",
        "alternate dub",
        "forced-subtitle",
        "caption",
        "subtitle main",
    ]
    assert list_values(sets[0], "Accessibility") == ["1"]


def test_caption_channels_and_services_with_text_are_declared(cluster: LocalCluster, tmp_path: Path) -> None:
    # Padding in field 1; a control code and text for CC3; a CEA-708 packet for service 2.
    captions = b"GA94\3\x45\xff" + bytes.fromhex("fc8080 fd1520 fdc1c2 ff0242 fe4142 ff")
    message = b"\4" + bytes([len(captions) + 3]) + b"\xb5\0\x31" + captions + b"\x80"
    for name, codec, first_slice_pattern, unit in (
        ("raw.h264", H264, b"[\x65\x41]", b"\6" + message),
        ("raw.hevc", f"{HEVC}:bframes=0", b"[\x28\x02]\1", b"\x4e\1" + message),
        ("raw.m2v", "-c:v mpeg2video", b"\1", b"\xb2" + captions),
    ):
        path = encode_media(tmp_path / name, f"{codec} -bf 0 -an", 2)
        path.write_bytes(
            (b"\0\0\1" + unit).join(re.split(b"(?=\0\0\1" + first_slice_pattern + b")", path.read_bytes()))
        )
        title, _ = ingest_title(cluster, path)
        assert title.list_attribute("CLOSED-CAPTIONS", "INSTREAM-ID") == ["CC3", "SERVICE2"], name
        assert "#EXT-X-VERSION:7\n" in title.client.master_playlist
        assert title.variants[0]["CLOSED-CAPTIONS"] == title.list_media("CLOSED-CAPTIONS")[0]["GROUP-ID"]
        assert list_values(title.fetch_adaptation_sets("video")[0], "Accessibility") == ["CC3=und", "2=lang:und"]


def test_audio_that_each_codec_has_is_grouped_by_codec(cluster: LocalCluster, tmp_path: Path) -> None:
    audio = "-map 1 -map 1 -map 1 -c:a:0 eac3 -ac:a:0 6 -c:a:1 flac -c:a:2 libopus -metadata:s:a language=eng"
    title, _ = ingest_title(cluster, encode_media(tmp_path / "film.mkv", f"{H264} -map 0 {audio}", 2))
    assert [tag["CODECS"].partition(",")[2] for tag in title.variants] == ["ec-3", "fLaC", "Opus"]
    assert title.list_attribute("AUDIO", "GROUP-ID") == [tag["AUDIO"] for tag in title.variants]
    assert title.list_attribute("AUDIO", "CHANNELS") == ["6", "1", "1"]
    assert title.list_attribute("AUDIO", "BIT-DEPTH") == [None, "16", None]
    assert {(tag["NAME"], tag["DEFAULT"]) for tag in title.list_media("AUDIO")} == {("eng", "YES")}


def test_tracks_that_only_some_renditions_have_are_offered(cluster: LocalCluster, tmp_path: Path) -> None:
    encodes = [
        f"{TWO_LANGUAGES} -map 2 -metadata:s:s language=deu",
        "-s 160x90 -metadata:s:a language=eng -metadata:s:s language=ita",
        "-s 80x44 -an -sn",
    ]
    paths = [
        encode_media(tmp_path / f"{index}.mkv", f"{WITH_SUBTITLES} {H264} {AAC} {arguments}", 5)
        for index, arguments in enumerate(encodes)
    ]
    title, _ = ingest_title(cluster, *paths)
    for media_type, content_type, expected in (("AUDIO", "audio", ["en", "fr"]), ("SUBTITLES", "text", ["de", "it"])):
        assert title.list_attribute(media_type, "LANGUAGE") == expected
        assert [element.get("lang") for element in title.fetch_adaptation_sets(content_type)] == expected
    check_presentation(title.client)


@pytest.mark.parametrize(
    "codecs",
    [
        "-c:a:0 aac -c:a:1 aac -c:a:2 ac3",
        pytest.param(
            "-c:a:0 aac -c:a:1 ac3 -c:a:2 ac3",
            marks=pytest.mark.xfail(strict=True, reason="known issue: no AAC in French"),
        ),
    ],
)
def test_audio_groups_have_the_same_members(cluster: LocalCluster, tmp_path: Path, codecs: str) -> None:
    tracks = f"{TWO_LANGUAGES} -map 1 -metadata:s:a:2 language=eng {codecs}"
    title, _ = ingest_title(cluster, encode_media(tmp_path / "film.mkv", f"{H264} {tracks}", 2))
    members: dict[str, list[tuple[str, ...]]] = {}
    for tag in title.list_media("AUDIO"):
        members.setdefault(tag["GROUP-ID"], []).append((tag["NAME"], tag["LANGUAGE"], tag["DEFAULT"]))
    assert len(set(title.list_attribute("AUDIO", "URI"))) == 3
    assert "mp4a.40.2" in [tag["CODECS"].partition(",")[2] for tag in title.variants]
    first_members, second_members = members.values()
    assert first_members == second_members
