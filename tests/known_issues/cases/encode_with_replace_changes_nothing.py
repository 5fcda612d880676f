"""`ingest --replace` publishes a new version with the tracks of its sources.

Trigger: a master is saved with --encode. For one title, its subtitle file is renamed from .en.srt to .fr.srt; for
the other, the audio track is removed. `ingest --encode --replace` is then run. With --control, all runs lack
--encode.
Expected: the titles have the French subtitles and the audio.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.publishing_support import PublishingCluster

options = [] if IS_CONTROL else ["--encode"]
with PublishingCluster() as cluster:
    master = cluster.encode_noise("master.mov", 6)
    subtitles = cluster.write_subtitles("master.en.srt", "bonjour")
    cluster.ingest_title("relabeled", master, *options)
    subtitles.rename(cluster.directory / "master.fr.srt")
    first_result = cluster.ingest_title("relabeled", master, *options, "--replace")
    languages = [track["language"] for track in cluster.list_tracks("relabeled", "subtitles")]

    cluster.ingest_title("muted", master, *options)
    cluster.run_cli("tracks", "remove", "muted", cluster.list_tracks("muted", "audio")[0]["track_id"], check=True)
    second_result = cluster.ingest_title("muted", master, *options, "--replace")
    audio_count = len(cluster.list_tracks("muted", "audio"))
    exit_with_result(
        languages == ["fr"] and audio_count == 1,
        "subtitles ['fr'] and 1 audio track",
        f"subtitles {languages} ({first_result['result']}) and {audio_count} audio tracks ({second_result['result']})",
    )
