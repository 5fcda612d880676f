"""A source that changes or fails during its ingest saves no title."""

import shutil

import pytest

BLOCK_SIZE = 1 << 20
# Over one block, so that ingest requests its end only after it has read the video.
LARGE_SUBTITLES = "".join(
    f"{index + 1}\n00:00:{index // 1000:02},{index % 1000:03} --> 00:00:{index // 1000 + 1:02},{index % 1000:03}\n"
    f"cue {index} {'x' * 60}\n\n"
    for index in range(15000)
).encode()


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(group_size=3, spares=0, gateways=0)


def invert_bytes(content, offsets):
    changed = bytearray(content)
    for offset in offsets:
        changed[offset] ^= 0xFF
    return bytes(changed)


def test_url_without_validator_is_saved_only_if_unchanged(cluster, file_server, make_film):
    original = file_server.content = make_film(bitrate_mbit=10).read_bytes()
    file_server.choose_tag = lambda offset: ""
    cluster.run("ingest", f"{file_server.url}/unchanged.mp4")
    assert cluster.export_title("unchanged") == original

    def replace_content(path, offset):
        if offset == 15 * BLOCK_SIZE:
            file_server.content = invert_bytes(original, [BLOCK_SIZE + 5000, 18 * BLOCK_SIZE + 5000])
        return 206

    file_server.choose_status = replace_content
    result = cluster.attempt("ingest", f"{file_server.url}/changed.mp4")
    assert result.returncode == 1 and "has changed on the server" in result.stderr, result
    assert cluster.list_title_names() == ["unchanged"]


def test_failed_subtitle_download_saves_no_title(cluster, file_server, make_film):
    file_server.content = LARGE_SUBTITLES
    file_server.choose_status = lambda path, offset: 403 if offset >= BLOCK_SIZE else 206
    result = cluster.attempt("ingest", make_film(), f"{file_server.url}/film.en.srt", "--title", "film")
    assert result.returncode == 1 and "film.en.srt" in result.stderr and "403" in result.stderr, result
    assert cluster.list_title_names() == []


@pytest.mark.parametrize("options", [[], ["--as-tracks"]])
@pytest.mark.parametrize("is_renamed", [False, True])
def test_local_file_that_changes_saves_no_title(cluster, file_server, make_film, tmp_path, options, is_renamed):
    source, corrected = shutil.copy(make_film(), tmp_path / "film.mp4"), tmp_path / "corrected"
    corrected.write_bytes(invert_bytes(make_film().read_bytes(), [BLOCK_SIZE]))

    def replace_source(path, offset):
        if offset >= BLOCK_SIZE and corrected.exists():
            corrected.rename(source) if is_renamed else shutil.copyfile(corrected, source)
        return 206

    file_server.content, file_server.choose_status = LARGE_SUBTITLES, replace_source
    result = cluster.attempt("ingest", source, f"{file_server.url}/film.en.srt", "--title", "film", *options)
    assert result.returncode == 1 and "has changed while it was read" in result.stderr, result
    assert cluster.list_title_names() == []
