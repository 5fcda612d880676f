"""`ingest --encode` removes the language of each audio track that has a BCP 47 tag, even a plain en, without a
warning.

Promise: docs/media.md keeps the language of Matroska's LanguageBCP47 in the init segments of any title.
Trigger: two audio tracks have Language=eng and por, and LanguageBCP47=en and pt-BR, as mkvmerge writes them.
Expected: HLS lists en and pt-BR. --control: ingest runs without --encode.
"""

import re

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.media_support import HlsTitle, create_cluster

expected_languages = ["en", "pt-BR"]
with create_cluster() as cluster:
    names = " ".join(f"-metadata:s:a:{index} title=_{tag}" for index, tag in enumerate(expected_languages))
    iso_codes = "-metadata:s:a:0 language=eng -metadata:s:a:1 language=por"
    options = f"-f lavfi -i sine=880:d=4 -map 0 -map 1 -map 2 {iso_codes} {names} -write_crc32 0"
    path = cluster.encode_test_pattern("film.mkv", 4, options)
    content = path.read_bytes()
    for tag in map(str.encode, expected_languages):
        # A LanguageBCP47 element replaces a Name element of the same size.
        name_element = b"\x53\x6e" + bytes([0x81 + len(tag)]) + b"_" + tag
        check_setup(name_element in content, f"film.mkv has no Name element for tag={tag}")
        content = content.replace(name_element, b"\x22\xb5\x9d" + bytes([0x80 + len(tag)]) + tag)
    path.write_bytes(content)
    is_saved, output = cluster.attempt_ingest(path, *([] if IS_CONTROL else ["--encode"]))
    check_setup(is_saved, output)
    languages = re.findall(r'TYPE=AUDIO,.*LANGUAGE="([^"]+)"', HlsTitle(cluster, "film").master_playlist)
exit_with_result(languages == expected_languages, expected_languages, f"{languages} {output!r}")
