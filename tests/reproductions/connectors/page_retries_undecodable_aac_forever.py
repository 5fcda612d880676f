"""For H.264 with AAC in the layout 5.1(side), the page says that the service is not responding, and retries forever.

FFmpeg writes that layout when it converts AC-3 5.1 to AAC. Chromium's Media Source Extensions reject it.
Expected: the film plays, or the page says that the browser cannot decode it. --control: the layout is 5.1.
"""
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from page_support import open_page

CONDITION = "document.querySelector('video').currentTime > 1 || document.body.innerText.includes('cannot decode')"

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.encode_test_pattern("source.mp4", 20)
    cluster.run_ffmpeg("-i source.mp4 -c:v copy -ac 6 -c:a ac3 source.mkv")
    cluster.run_ffmpeg(
        f"-i source.mkv -c:v copy -c:a aac {'-af aformat=channel_layouts=5.1' if IS_CONTROL else ''} film.mp4"
    )
    cluster.attempt_ingest(cluster.directory / "film.mp4")
    with open_page(cluster) as page:
        page.select_title("film")
        has_result = wait_until(lambda: page.evaluate_script(CONDITION), 20)
        text = page.evaluate_script("document.body.innerText.slice(0, 100)")
exit_with_result(has_result, "playback, or the message that the browser cannot decode the film", text)
