"""`titles convert` loses no stream of a file that is stored unchanged, unless it gets --allow-loss."""

from pathlib import Path

from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, FRAGMENTED, H264, encode_media


def check_loss_is_refused(cluster: LocalCluster, source: Path, expected_phrase: str) -> None:
    cluster.run("ingest", source)
    result = cluster.attempt("titles", "convert", source.stem)
    assert result.returncode == 1 and expected_phrase in result.stderr
    assert cluster.export_title(source.stem) == source.read_bytes()
    assert f"left out {expected_phrase}" in cluster.run("titles", "convert", source.stem, "--allow-loss").stderr


def test_data_streams_are_not_lost(cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "markers.bin").write_bytes(b"marker" * 500)
    private = encode_media(
        tmp_path / "private.ts", f"-f data -i markers.bin -map 0 -map 1 -map 2 {H264} {AAC} -c:d copy"
    )
    check_loss_is_refused(cluster, private, "data stream 2 (bin_data)")
    timecode = encode_media(tmp_path / "timecode.mp4", f"{FRAGMENTED} -timecode 01:00:00:00")
    check_loss_is_refused(cluster, timecode, "data stream 2 (tmcd)")


def test_stream_that_starts_late_is_not_lost(cluster: LocalCluster, tmp_path: Path) -> None:
    first_part = encode_media(tmp_path / "first.ts", f"{H264} {AAC} -muxrate 8M", 20)
    assert first_part.stat().st_size > 16 << 20
    pcm_options = "-map 0 -map 1 -map 1 -c:a:1 s302m -ac:a:1 2 -strict -2 -tables_version 1 -output_ts_offset 20.02"
    second_part = encode_media(tmp_path / "second.ts", f"{H264} {AAC} {pcm_options}", 4)
    (source := tmp_path / "film.ts").write_bytes(first_part.read_bytes() + second_part.read_bytes())
    check_loss_is_refused(cluster, source, "the stream with PID 258")
