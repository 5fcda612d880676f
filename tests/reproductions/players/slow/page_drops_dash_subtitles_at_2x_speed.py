"""The page plays DASH with subtitles at 2x speed. The film has one cue for each 2 s. Needs Selenium and Chromium.

Expected: every cue is shown. --control: the page plays HLS at the same speed.
"""
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until
from page_support import open_page

START_S, END_S = 8, 48
READ_CUES = """[video.currentTime, video.readyState, [...video.textTracks]
    .filter((track) => track.mode === 'showing').flatMap((track) => [...track.activeCues]).length]"""

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    film = cluster.encode_test_pattern("film.mp4", 56, "-c:v libx264 -preset ultrafast -r 10 -g 20 -s 160x90 -ar 16000")
    cues = "".join(f"1\n00:00:{2 * index:02},000 --> 00:00:{2 * index + 2:02},000\n{index}\n\n" for index in range(28))
    film.with_name("film.en.srt").write_text(cues)
    cluster.ingest_title("film", film)
    sampled_indexes, shown_indexes = set(), set()
    with open_page(cluster) as page:
        page.select_title("film", "hls" if IS_CONTROL else "dash")
        page.wait_for_condition("video.currentTime > 1")
        page.evaluate_script("subtitles.selectedIndex = 1, subtitles.dispatchEvent(new Event('change'))")
        page.evaluate_script("video.playbackRate = 2")

        def sample_cues():
            position_s, ready_state, cue_count = page.evaluate_script(READ_CUES)
            if position_s > START_S and ready_state > 2 and 0.5 < position_s % 2 < 1.8:
                sampled_indexes.add(int(position_s // 2))
                if cue_count:
                    shown_indexes.add(int(position_s // 2))
            return position_s > END_S

        wait_until(sample_cues, 90, f"position_s={END_S}", 0.05)
check_setup(len(sampled_indexes) > 10, f"{sampled_indexes=}")
missing_indexes = sorted(sampled_indexes - shown_indexes)
exit_with_result(not missing_indexes, f"all {len(sampled_indexes)} sampled cues", f"{missing_indexes=}")
