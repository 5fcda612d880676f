"""The served video has the source's frames."""

import re
import struct
import time
from urllib.parse import urljoin

import pytest

from tests.support.gateway_playback import sign_link_path
from tests.support.http_requests import send_request
from tests.support.media_files import encode_noise, rewrite_video_pes, run_ffmpeg
from tests.support.polling import poll_until
from tests.support.scripted_page import open_page
from tests.support.served_media import HlsTitle, list_packets
from tests.support.title_transfers import attempt_ingest, ingest_title

EDITS_MS = [(0, 5600), (9600, 2400)]  # (media start, duration)
TIMESCALE = 48000  # Of both tracks.
PARAMETER_SET = re.compile(rb"\x00?\x00\x00\x01[\x67\x68].*?(?=\x00?\x00\x00\x01)", re.DOTALL)
HEADER_WITHOUT_TIMESTAMP = b"\0\0\1\xe0\0\0\x80\0\0"


def rewrite_edit_lists(data):
    """Returns the boxes in `data` with EDITS_MS in each elst box."""
    output = b""
    while data:
        size, box_type = struct.unpack_from(">I4s", data)
        body, data = data[8:size], data[size:]
        if box_type in (b"moov", b"trak", b"edts"):
            body = rewrite_edit_lists(body)
        elif box_type == b"elst":
            [media_time] = struct.unpack_from(">i", body, 12)
            body = struct.pack(">II", 0, len(EDITS_MS))
            for start_ms, duration_ms in EDITS_MS:
                body += struct.pack(">IiI", duration_ms, media_time + start_ms * TIMESCALE // 1000, 1 << 16)
        output += struct.pack(">I4s", len(body) + 8, box_type) + body
    return output


def test_served_video_omits_frames_hidden_by_edit_list(start_cluster):
    """The edit list removes 5.6 s to 9.6 s, and the last keyframe before 9.6 s is at 8 s.
    Expected: HLS has only the frames that FFmpeg decodes from the source, or ingest refuses the file or warns.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "film.mp4", 12, options=f"-bf 0 -video_track_timescale {TIMESCALE}")
    film.write_bytes(rewrite_edit_lists(film.read_bytes()))
    source_hashes = {digest for _, digest in list_packets(film, "v:0")}
    assert len(source_hashes) == 200, f"the source shows {len(source_hashes)} frames"
    is_saved, output = attempt_ingest(cluster, film)
    if not is_saved or "warning" in output:
        assert "frames that the source hides" in output
        return
    packets = HlsTitle(cluster, "film").list_video_packets()
    assert packets, "HLS has no decodable frame"
    hidden_frame_count = sum(digest not in source_hashes for _, digest in packets)
    assert hidden_frame_count == 0, f"hidden_frame_count={hidden_frame_count} of {len(packets)} frames"


def test_served_video_decodes_from_start_time_with_absolute_offsets(start_cluster):
    """Regression: the output of `play --from` is undecodable for fragmented MP4 with absolute data offsets, which is
    FFmpeg's default.
    Expected: the output from 4.5 s of a film of 8 s has the source's last 100 frames.
    """
    cluster = start_cluster(group_size=3, spares=0)
    flags = "frag_keyframe+empty_moov" + ("")
    film, output_path = (
        encode_noise(cluster, "film.mp4", 8, options=f"-movflags {flags}"),
        cluster.directory / "played.mp4",
    )
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
    cluster.run("play", "film", "--from", 4.5, "-o", output_path)
    source_hashes = {digest for _, digest in list_packets(film, "v:0")}
    frame_count = sum(digest in source_hashes for _, digest in list_packets(output_path, "v:0"))
    assert frame_count >= 100, f"frame_count={frame_count}"


def remove_repeated_parameter_sets(frames):
    return [[frames[0]]] + [[(header, PARAMETER_SET.sub(b"", payload))] for header, payload in frames[1:]]


def test_served_video_has_parameter_sets_from_start_time(start_cluster):
    """The init segment has only the PAT and the PMT. The same title decodes over HLS.
    Expected: the output from 4 s of a film of 6 s has 50 decodable frames.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "film.ts", 6)
    rewrite_video_pes(film, film, remove_repeated_parameter_sets)
    assert len(list_packets(film, "v:0")) == 150, "the source does not decode"
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
    cluster.run("play", "film", "--from", 4.5, "-o", cluster.directory / "played.ts")
    frame_count = len(list_packets(cluster.directory / "played.ts", "v:0"))
    assert frame_count >= 50, f"frame_count={frame_count}"


def test_served_video_decodes_from_raw_yuv(start_cluster):
    """The QuickTime sample entry cannot state that pixel format.
    Expected: the export has the source's 50 frames, or ingest refuses the file or warns.
    """
    cluster = start_cluster(group_size=3, spares=0)
    pixel_format = "yuv420p"
    film = encode_noise(cluster, "film.avi", 2, options=f"-c:v rawvideo -pix_fmt {pixel_format} -c:a pcm_s16le")
    is_saved, output = attempt_ingest(cluster, film)
    if not is_saved or "warning" in output:
        assert "rawvideo" in output
        return
    cluster.run("export", "film", "-o", cluster.directory / "export.mov")
    source_digests = {digest for _, digest in list_packets(film, "v:0")}
    intact_count = sum(digest in source_digests for _, digest in list_packets(cluster.directory / "export.mov", "v:0"))
    assert intact_count == 50, f"intact_count={intact_count} and no warning"


def split_frames(frames):
    return [[(header, payload[:-20]), (HEADER_WITHOUT_TIMESTAMP, payload[-20:])] for header, payload in frames]


def shift_boundaries(frames):
    packets = [(frames[0][0], frames[0][1])]
    for header, payload in frames[1:]:
        previous_header, previous_payload = packets.pop()
        packets += [(previous_header, previous_payload[:-20]), (header, previous_payload[-20:] + payload)]
    return [[packet] for packet in packets]


def remove_timestamps(frames):
    return [[(HEADER_WITHOUT_TIMESTAMP if index % 10 else header, data)] for index, (header, data) in enumerate(frames)]


def repeat_timestamps(frames):
    return [
        [(header, payload)] if index % 50 else [(header, payload[:-20]), (header, payload[-20:])]
        for index, (header, payload) in enumerate(frames)
    ]


def test_served_video_decodes_with_unaligned_pes(start_cluster):
    """ISO/IEC 13818-1 allows the first three layouts, and FFmpeg decodes each file without a difference: -
    "continued": a frame continues in a second PES packet without a timestamp, as when a muxer bounds the PES
    length. - "unaligned": a PES packet starts with the last bytes of the previous frame. - "sparse-timestamps":
    only every tenth PES packet has a timestamp, which is within the required interval of 0.7 s. -
    "repeated-timestamp": a keyframe continues in a second PES packet with the same timestamp.
    Expected: all 150 frames decode as in the source, or ingest refuses the file or warns.
    """
    transforms = {
        "continued": split_frames,
        "unaligned": shift_boundaries,
        "sparse-timestamps": remove_timestamps,
        "repeated-timestamp": repeat_timestamps,
    }
    intact_counts = {}
    cluster = start_cluster(group_size=3, spares=0)
    source = encode_noise(cluster, "source.ts", 6, options="-bf 0")
    digests = [digest for _, digest in list_packets(source, "v:0")]
    for name, transform in transforms.items():
        film = rewrite_video_pes(source, cluster.directory / f"{name}.ts", transform)
        assert [digest for _, digest in list_packets(film, "v:0")] == digests, f"{name}.ts decodes differently"
        is_saved, output = attempt_ingest(cluster, film)
        if is_saved and "warning" not in output:
            intact_counts[name] = sum(digest in digests for _, digest in HlsTitle(cluster, name).list_video_packets())
    assert set(intact_counts.values()) <= {150}, f"intact_counts={intact_counts} for those saved without a warning"


def test_served_video_keeps_pictures_of_open_gops(start_cluster):
    """An MP4 edit list cuts H.264 with open GOPs. FFmpeg shows every frame of the file correctly.
    Expected: the title has each of those pictures.
    """
    edits_ms = [(0, 3000), (9000, 4000), (18600, 5000)]

    def write_edit_list(content):
        output = b""
        while content:
            size, box_type = struct.unpack_from(">I4s", content)
            body, content = content[8:size], content[size:]
            if box_type in (b"moov", b"trak", b"edts"):
                body = write_edit_list(body)
            elif box_type == b"elst":
                [origin] = struct.unpack_from(">i", body, 12)
                entries = [struct.pack(">IiI", duration, origin + 90 * start, 1 << 16) for start, duration in edits_ms]
                body = struct.pack(">II", 0, len(entries)) + b"".join(entries)
            output += struct.pack(">I4s", len(body) + 8, box_type) + body
        return output

    cluster = start_cluster(group_size=3, spares=0)
    run_ffmpeg(
        cluster,
        "-f lavfi -i testsrc2=d=30:s=160x90 -c:v libx264 -g 50 -video_track_timescale 90000"
        " -x264-params open-gop=1:b-adapt=0 film.mp4",
    )
    path = cluster.directory / "film.mp4"
    encoded_digests = {digest for _, digest in list_packets(path, "v:0")}
    path.write_bytes(write_edit_list(path.read_bytes()))
    ingest_title(cluster, "film", path)
    shown_digests = {digest for _, digest in list_packets(path, "v:0")} & encoded_digests
    served_digests = {digest for _, digest in HlsTitle(cluster, "film").list_video_packets()}
    missing_count = len(shown_digests - served_digests)
    assert missing_count == 0, f"missing_count={missing_count}"


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["default", "large", "page", "dash"])
def test_served_video_of_slide_show_has_short_segments(start_cluster, variant):
    """A slide show with audio has a keyframe and 1 s of motion every 10 s, and a still picture between (B-frames, VFR).
    Expected: no video segment is much longer than a GOP. Variant "page": the page must also start within 30 s at 25
    Mbit/s (Selenium). Variant "dash": with DASH. Variant "large": each transition has about 1.5 MB, as in HD, so the
    film has about 1.2 Mbit/s.
    """
    noise, quality = ("noise=alls=30:allf=t,", "-qp 8") if variant == "large" else ("", "")
    cluster = start_cluster(group_size=3, spares=0)
    run_ffmpeg(
        cluster,
        "-f lavfi -i testsrc2=r=25:d=120:s=320x180 -f lavfi -i anullsrc=d=1200:r=48000:cl=mono"
        f" -vf {noise}setpts='(floor(N/25)*10+mod(N,25)/25)/TB' -fps_mode vfr"
        " -c:v libx264 -preset veryfast -pix_fmt yuv420p"
        f" {quality} -g 25 -sc_threshold 0  -c:a aac film.mp4",
    )
    cluster.run("ingest", cluster.directory / "film.mp4")

    def fetch_uri(base_path, uri):
        path = urljoin(base_path, uri)
        status, content = send_request(cluster.gateway_address, "GET", path, timeout_s=15)
        assert status == 200, f"{status=} {uri=}"
        return path, content.decode("latin1") if isinstance(content, bytes) else content

    path, master = fetch_uri(sign_link_path(cluster, title="film"), "master.m3u8")
    path, playlist = fetch_uri(path, re.findall(r"^[^#\n].*", master, re.M)[0])
    durations_s = [float(value) for value in re.findall(r"EXTINF:([\d.]+)", playlist)]
    actual = f"segment_count={len(durations_s)} max_segment_s={max(durations_s)}"
    is_playing = True
    if variant == "page" or variant == "dash":
        with open_page(cluster) as page:
            page.browser.set_network_conditions(offline=False, latency=10, throughput=25e6 / 8)
            page.select_title("film", "dash" if variant == "dash" else "hls")
            start_time = time.monotonic()
            is_playing = poll_until(lambda: page.evaluate_script("video.currentTime > 0.5"), 30)
            state = page.evaluate_script("[video.currentTime, messages.innerText]")
            actual += f" {is_playing=} wait_s={time.monotonic() - start_time:.1f} {state=}"
    assert max(durations_s) < 25 and is_playing, actual
