"""A subtitle file that is passed explicitly gets its language from a word of the film's name.

Trigger: `ingest film.mp4 Dr.No.1962.en.srt --title film`; also for Let.It.Be.en.srt and Some.Like.It.Hot.en.srt.
Expected: the language is English.
--control: the names have hyphens between their words.
"""
import re

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

with create_cluster() as cluster:
    film, languages = encode_noise(cluster, "film.mp4", 4), []
    for name in ("Dr.No.1962", "Let.It.Be", "Some.Like.It.Hot"):
        subtitle_path = cluster.directory / f"{name.replace('.', '-') if IS_CONTROL else name}.en.srt"
        subtitle_path.write_text("1\n00:00:01,000 --> 00:00:02,000\nGood evening.\n")
        cluster.ingest_title(name, film, subtitle_path)
        languages += re.findall(r'TYPE=SUBTITLES.*LANGUAGE="([\w-]+)"', HlsTitle(cluster, name).master_playlist)
exit_with_result(languages == ["en"] * 3, "languages=['en', 'en', 'en']", f"languages={languages}")
