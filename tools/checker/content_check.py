"""Compares the content of a received unit with the generator's, and measures its quality."""

from dataclasses import dataclass
from typing import NamedTuple

from tools.checker.library import Library


@dataclass
class Session:
    """What the checker knows of a viewer's session apart from its playback."""

    title: int = 0
    is_slow: bool = False
    player: str = "library"
    # The highest rendition in the master playlist. A player without one has asked for rendition 0.
    listed_rendition: int | None = None


class TrackDigest(NamedTuple):
    track: int
    length: int
    checksum: int


class UnitContent(NamedTuple):
    video: TrackDigest
    audio: list[TrackDigest]  # The first one plays.
    gateway_share: float


def find_content_error(library: Library, session: Session, unit: int, content: UnitContent) -> str | None:
    renditions = range(1) if session.listed_rendition is None else library.renditions[session.listed_rendition :]
    if content.video.track not in renditions:
        return f"is in rendition {content.video.track}, expected one of {list(renditions)}"
    if library.audio_tracks and not content.audio:
        return "has no audio"
    for track, length, checksum in (content.video, *content.audio):
        if (length, checksum) != library.get_unit(session.title, unit, track):
            return f"has wrong bytes in track {track}"
    return None


def count_unit_bytes(library: Library, session: Session, unit: int, content: UnitContent) -> dict[str, float]:
    """Returns what playing the unit adds to the sums of the tally, by their keys."""
    audio_length = content.audio[0].length if content.audio else 0
    length = content.video.length + audio_length
    counts = {"played_bytes": length, "gateway_bytes": length * content.gateway_share}
    if not session.is_slow:
        counts["quality_bytes"] = length
        for key, rendition in (("listed_quality_bytes", session.listed_rendition or 0), ("top_quality_bytes", 0)):
            is_played = rendition == content.video.track
            counts[key] = length if is_played else library.get_unit(session.title, unit, rendition)[0] + audio_length
    return counts
