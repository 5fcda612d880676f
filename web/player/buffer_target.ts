import { BUFFER_TARGET_SECONDS, type EngineOptions } from "./engine.js";

const POLL_INTERVAL_SECONDS = 0.1;
/** One track's segment can arrive this much later than the other's. */
const MIN_WAIT_SECONDS = 1;
const TOLERANCE_SECONDS = 0.5;

/** Returns how far `ranges` continue after `seconds`. */
export function measureForwardBuffer(ranges: TimeRanges, seconds: number): number {
  for (let index = ranges.length - 1; index >= 0; --index) {
    if (ranges.start(index) <= seconds + TOLERANCE_SECONDS) return Math.max(0, ranges.end(index) - seconds);
  }
  return 0;
}

/** A decoder holds its last frames until it gets more, also if the last is a long still picture that fills the buffer. */
function isWaitingForDecoder(video: HTMLVideoElement): boolean {
  const isPlaying = video.played.length > 0 && !video.paused && !video.seeking;
  return isPlaying && video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;
}

/**
 * A gap in one track is skipped only when the other is buffered beyond it, and the end of one track is passed only when
 * the other is buffered to its end. So while only one track has media at the playhead, the target follows its buffer.
 * `listBufferLengths` returns the forward buffer of each track.
 */
export function extendBufferAtGaps(
  { video, signal, onProgress }: EngineOptions,
  listBufferLengths: () => number[],
  setTarget: (seconds: number) => void,
): void {
  let targetSeconds = BUFFER_TARGET_SECONDS;
  let waitSeconds = 0;
  const timer = setInterval(() => {
    const previousSeconds = targetSeconds;
    const isStarved =
      (video.readyState > HTMLMediaElement.HAVE_NOTHING &&
        measureForwardBuffer(video.buffered, video.currentTime) < TOLERANCE_SECONDS) ||
      isWaitingForDecoder(video);
    const lengthSeconds = isStarved ? Math.max(0, ...listBufferLengths()) : 0;
    if (lengthSeconds < BUFFER_TARGET_SECONDS - TOLERANCE_SECONDS) {
      waitSeconds = 0;
      targetSeconds = BUFFER_TARGET_SECONDS;
    } else if ((waitSeconds += POLL_INTERVAL_SECONDS) > MIN_WAIT_SECONDS) {
      targetSeconds = Math.max(targetSeconds, lengthSeconds + BUFFER_TARGET_SECONDS);
    }
    if (targetSeconds !== previousSeconds) setTarget(targetSeconds);
    if (targetSeconds > previousSeconds) onProgress();
  }, 1000 * POLL_INTERVAL_SECONDS);
  signal.addEventListener("abort", () => clearInterval(timer));
}
