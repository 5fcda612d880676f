// A GOP of over 12 s is divided into several segments. A browser decodes one that continues a GOP only if it is appended
// directly after its predecessor, and otherwise drops it, so that a library skips to the next keyframe. The loader
// therefore prepends a pre-roll to such a segment: the earlier frames of its GOP, compressed into a few milliseconds
// before the segment's start. To a library, the result is an ordinary segment with the listed times.
import type { PlaybackInfo } from "./gateway_client.js";
import { getSegment, type Segment, type SegmentMap } from "./segment_map.js";
import type { TimeSpan } from "./startup_policy.js";
import { joinChunks } from "./transfer.js";
import { listVideoFragments, type VideoFragment } from "./video_fragments.js";

const MAX_SEGMENT_SECONDS = 12;
/** hls.js shifts its timeline by the duration of a pre-roll that it loads first. */
const MAX_PRE_ROLL_SECONDS = 0.02;
/** With B-frames, a buffered range ends up to this much before the listed end of its last segment. */
const BOUNDARY_TOLERANCE_SECONDS = 0.25;

/** Returns how much played media a library must keep. Removing the keyframe of the current GOP removes all of it. */
export function getMinBackBufferSeconds({ long_gops: gops }: PlaybackInfo): number {
  return gops.reduce((seconds, gop) => Math.max(seconds, gop.end_s - gop.start_s + MAX_SEGMENT_SECONDS), 0);
}

/**
 * Lets the frames of `fragments` end at `endTime`, without a gap, which would reset the browser's parser. Those of the
 * last fragment get a duration if the timescale allows it, so that a seek to `endTime` does not show the keyframe.
 */
function compressPreRoll(fragments: VideoFragment[], endTime: number, timescale: number): void {
  const last = fragments[fragments.length - 1];
  const duration = Math.floor(Math.min(MAX_PRE_ROLL_SECONDS * timescale, endTime) / last.sampleCount);
  const startTime = endTime - duration * last.sampleCount;
  for (const fragment of fragments) fragment.retimeSamples(startTime, fragment === last ? duration : 0);
}

/** Makes each video segment of a playback decodable. It requires that a library requests them one at a time. */
export class PreRollLoader {
  /** Grows while a pre-roll is loading, which a library does not notice. */
  loadedSegmentCount = 0;
  /** The consecutive segments of one track that the library has received last. */
  private delivered: (TimeSpan & { track: string; lastIndex: number }) | null = null;

  /** A seek out of the delivered segments makes a library empty its buffer or reset the browser's parser. */
  handleSeek(targetSeconds: number): void {
    const { startSeconds = 0, endSeconds = 0 } = this.delivered ?? {};
    const seconds = targetSeconds + BOUNDARY_TOLERANCE_SECONDS;
    if (seconds < startSeconds || seconds >= endSeconds) this.reset();
  }

  reset(): void {
    this.delivered = null;
  }

  /** Returns `data`, the bytes of `segment`, with a pre-roll if it needs one. `fetchSegment` rejects after an abort. */
  async addPreRoll(
    map: SegmentMap,
    segment: Segment,
    data: ArrayBuffer,
    fetchSegment: (segment: Segment) => Promise<ArrayBuffer>,
  ): Promise<ArrayBuffer> {
    const { track } = map;
    const { startSeconds, endSeconds, index: lastIndex } = segment;
    if (this.delivered?.track === track && this.delivered.lastIndex === lastIndex - 1) {
      this.delivered = { ...this.delivered, endSeconds, lastIndex };
      return data;
    }
    this.reset();
    const ownFragments = listVideoFragments(data);
    if (ownFragments.length === 0) return data;
    const parts = [data];
    let preRoll: VideoFragment[] = [];
    for (let index = segment.index - 1; !(preRoll[0] ?? ownFragments[0]).startsWithKeyframe(); --index) {
      const previous = getSegment(map, index);
      if (previous === null) break;
      parts.unshift(await fetchSegment(previous));
      preRoll = [...listVideoFragments(parts[0]), ...preRoll];
      ++this.loadedSegmentCount;
    }
    this.delivered = { track, startSeconds, endSeconds, lastIndex };
    if (preRoll.length === 0) return data;
    compressPreRoll(preRoll, ownFragments[0].getDecodeTime(), map.timescale);
    return joinChunks(parts.map((part) => new Uint8Array(part)));
  }
}
