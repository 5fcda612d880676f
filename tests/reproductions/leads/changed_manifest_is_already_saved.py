"""`ingest` says "Already saved" for a package whose manifest has changed, and keeps the old title without a warning.

Trigger: after a first ingest, the operator corrects the audio's language and its offset (`presentationTimeOffset`) in
the MPD, and ingests the package again.
Expected: as for any other source, an error that asks for --replace; or a warning, or the corrected title.
--control: the second ingest has --replace.
"""
import re

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

with create_cluster() as cluster:
    manifest_path = encode_noise(
        cluster, "film/manifest.mpd", 8, options="-metadata:s:a language=eng -f dash -seg_duration 2"
    )
    cluster.ingest_title("film", manifest_path)
    video_text, separator, audio_text = manifest_path.read_text().partition('contentType="audio"')
    audio_text = audio_text.replace('lang="eng"', 'lang="fra"')
    audio_text = audio_text.replace("<SegmentTemplate ", '<SegmentTemplate presentationTimeOffset="24000" ')
    manifest_path.write_text(video_text + separator + audio_text)
    cluster.ingest_title("reference", manifest_path)
    check_setup(cluster.export_sha256("reference") != cluster.export_sha256("film"), "the change has no effect")
    is_saved, output = cluster.attempt_ingest(manifest_path, "--title", "film", *(["--replace"] if IS_CONTROL else []))
    is_current = cluster.export_sha256("reference") == cluster.export_sha256("film")
    languages = re.findall(r'LANGUAGE="(\w+)"', HlsTitle(cluster, "film").master_playlist)
exit_with_result(
    is_current or not is_saved or "warning" in output,
    "the corrected title, an error or a warning",
    f"is_current={is_current} languages={languages} output={output!r}",
)
