"""An explicit subtitle file loses the language that version 0.2.0 took from its name, without a warning.

Expected: `ingest film.mp4 other.English.Signs.srt --title NAME` gives the track the language "en", as the same tags do
after the film's own stem.
--control: the subtitle files have the film's stem.
"""
import re

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

LANGUAGES = {"Rus": "ru", "Fre.forced": "fr", "English.Signs": "en", "EN.Signs": "en", "en.Director.Cut": "en"}
wrong_languages = {}
with create_cluster() as cluster:
    for tags, language in LANGUAGES.items():
        film = encode_noise(cluster, f"{tags}/film.mp4", 4)
        subtitle_path = film.with_name(f"{'film' if IS_CONTROL else 'other'}.{tags}.srt")
        subtitle_path.write_text("1\n00:00:01,000 --> 00:00:02,000\nHello\n")
        cluster.ingest_title(tags, film, subtitle_path)
        served_languages = re.findall(r'TYPE=SUBTITLES.*LANGUAGE="(\w+)"', HlsTitle(cluster, tags).master_playlist)
        if served_languages != [language]:
            wrong_languages[subtitle_path.name] = served_languages
exit_with_result(not wrong_languages, "the language of each file name", f"wrong_languages={wrong_languages}")
