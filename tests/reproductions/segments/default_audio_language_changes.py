"""A film has English AAC, French AC-3 with the default flag, and French AAC. HLS players must start in French.

Expected: each audio track with DEFAULT=YES is French, and there is one.
--control: the French AAC track has the default flag instead.
"""
import re

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    options = "-map 0 -map 1 -map 1 -map 1 -c:v libx264 -g 50 -c:a aac -c:a:1 ac3 -ac:a:1 6"
    for index, language in enumerate(["eng", "fra", "fra"]):
        disposition = "default" if index == (2 if IS_CONTROL else 1) else "0"
        options += f" -metadata:s:a:{index} language={language} -disposition:a:{index} {disposition}"
    cluster.run_ffmpeg(f"-f lavfi -i testsrc2=d=6:s=160x90 -f lavfi -i sine=d=6:r=48000 {options} film.mkv")
    cluster.ingest_title("film", cluster.directory / "film.mkv")
    playlist = Playback(cluster, "film").fetch_required_file("master.m3u8").decode()
print(playlist)
defaults = dict(re.findall(r'TYPE=AUDIO,GROUP-ID="(\w+)".*LANGUAGE="(\w+)",DEFAULT=YES', playlist))
exit_with_result(set(defaults.values()) == {"fr"}, "the default language fr", f"languages_by_group={defaults}")
