"""Audio, or one audio language, that only the highest rendition has is lost without a message.

Expected: the HLS and DASH manifests offer each language, or ingest refuses the files or warns about their audio.
--control: the lowest rendition has both languages too.
"""
import re

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result

LANGUAGES = ["eng", "fra"]


def encode_rendition(cluster, file_name, bitrate_kbit, languages):
    audio_options = [f"-map 1 -metadata:s:a:{index} language={language}" for index, language in enumerate(languages)]
    return cluster.encode_test_pattern(file_name, 6, f"-map 0 -b:v {bitrate_kbit}k {' '.join(audio_options)}")


failures = []
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    high_film = encode_rendition(cluster, "high.mp4", 800, LANGUAGES)
    for title, low_languages in (("low-without-audio", []), ("low-with-one-language", LANGUAGES[:1])):
        low_film = encode_rendition(cluster, "low.mp4", 100, LANGUAGES if IS_CONTROL else low_languages)
        is_saved, output = cluster.attempt_ingest(high_film, low_film, "--title", title)
        if not is_saved or re.search(r"(?i)audio|language|track", output.replace(title, "")):
            continue
        playback = Playback(cluster, title)
        for uri in ("master.m3u8", "manifest.mpd"):
            # Two letters match both ISO 639-1 and ISO 639-2 codes.
            prefixes = re.findall(r'(?:LANGUAGE|lang)="(\w\w)', playback.fetch_required_file(uri).decode())
            if missing_languages := [language for language in LANGUAGES if language[:2] not in prefixes]:
                failures.append(f"{title} {uri} lacks {missing_languages}")
exit_with_result(not failures, f"audio in {LANGUAGES}, a refusal or a warning", ", ".join(failures) or "no silent loss")
