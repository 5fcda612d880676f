"""The client and the checks of recorder.py for the viewing records of the library's players."""

import collections

UNIT_DURATION_S = 2
# A record may lack the units of a killed player's last reports. It may also lead the elapsed time.
MAX_UNREPORTED_UNIT_COUNT, MAX_LEAD_S = 2, 2


def read_viewings(recorder, generator):
    def describe_page(page):
        viewings = [viewing for viewing in page["viewings"] if viewing["account"].startswith("player-")]
        keys = "stream_id", "watched_s", "is_active", "is_stale"
        return {"viewings": [[viewing[key] for key in keys] for viewing in viewings], "next_after": page["next_after"]}

    recorder.call_headend(generator, "viewings", "GET", "/v1/viewings", describe=describe_page)


def check_viewings(checker, outage_faults):
    plays_by_stream = collections.defaultdict(list)
    for play in checker.select_events("play"):
        plays_by_stream[play["stream_id"]].append(play)
    final_watched_s = {}
    for event in checker.select_events("viewings"):
        if event["status"] != 200 or event["next_after"]:
            continue
        summary, viewings = {**event, "viewings": None}, {viewing[0]: viewing[1:] for viewing in event["viewings"]}
        checker.check_condition("VIEW-1 one record for each stream", len(viewings) == len(event["viewings"]), summary)
        for stream_id, plays in plays_by_stream.items():
            watched_s, is_active, is_stale = viewings.get(stream_id, (0, False, False))
            if is_stale:
                continue
            min_watched_s = sum(
                UNIT_DURATION_S * max(0, len(play["units"]) - MAX_UNREPORTED_UNIT_COUNT)
                for play in plays
                if play["end"] + 2 < event["start"]
                and not checker.list_faults(play["start"], play["end"]) & outage_faults
            )
            max_watched_s = MAX_LEAD_S + sum(UNIT_DURATION_S * len(play["units"]) for play in plays)
            min_watched_s = max(min_watched_s, final_watched_s.get(stream_id, 0))
            detail = f"{stream_id} {watched_s=} {min_watched_s=} {max_watched_s=}"
            checker.check_condition("VIEW-2 no watched time is lost", watched_s >= min_watched_s, summary, detail)
            checker.check_condition("VIEW-3 no time is counted twice", watched_s <= max_watched_s, summary, detail)
            if not is_active:
                final_watched_s[stream_id] = watched_s
