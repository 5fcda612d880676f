"""--replace warns of each audio or subtitle track that the new version lacks.

Trigger: the old version has subtitles in zh-Hant and pt-BR, and the new one in zh-Hans and pt-PT, with other cues.
With --control, the new one has ja and de.
Expected: two warnings.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.publishing_support import PublishingCluster

with PublishingCluster() as cluster:
    film = cluster.encode_noise("film.mp4", 6)
    old_files = [cluster.write_subtitles(f"film.{language}.srt", language) for language in ("zh-Hant", "pt-BR")]
    cluster.ingest_title("film", film)
    for path, language in zip(old_files, ("ja", "de") if IS_CONTROL else ("zh-Hans", "pt-PT")):
        path.unlink()
        cluster.write_subtitles(f"film.{language}.srt", language)
    warnings = cluster.ingest_title("film", film, "--replace")["warnings"]
    named_languages = [language for language in ("zh-Hant", "pt-BR") if language in str(warnings)]
    exit_with_result(len(named_languages) == 2, "warnings for zh-Hant and pt-BR", f"warnings for {named_languages}")
