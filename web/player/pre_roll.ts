import type { LongGop } from "./api.js";
import { measureForwardBuffer } from "./buffer_target.js";

const MAX_PLAYBACK_RATE = 16;
/** The interval of the `timeupdate` event. */
const UPDATE_INTERVAL_SECONDS = 0.25;
/** Lets the viewer drag the seek bar across a long GOP. */
const RESTART_DELAY_SECONDS = 0.4;
/** How far from the start of a buffered range a library lands when it skips a gap. */
const MAX_SKIP_ERROR_SECONDS = 0.25;

function findGops(longGops: LongGop[], seconds: number): LongGop[] {
  return longGops.filter((gop) => gop.start_s <= seconds && seconds < gop.end_s);
}

/** Returns where an engine must start so that it can decode `seconds`. From a later time, it skips to the next keyframe. */
export function findDecodeStart(longGops: LongGop[], seconds: number): number {
  return Math.min(seconds, ...findGops(longGops, seconds).map((gop) => gop.start_s));
}

/**
 * Returns whether `seconds` is the start of the first of `ranges` that follows `targetSeconds`, or the end of its GOP.
 * dash.js skips there as soon as it has the video, which `ranges` omit until the audio has arrived too.
 */
function isSkipToNextRange(ranges: TimeRanges, longGops: LongGop[], targetSeconds: number, seconds: number): boolean {
  const starts = Array.from({ length: ranges.length }, (_, index) => ranges.start(index));
  const nextStart = starts.find((start) => start > targetSeconds + MAX_SKIP_ERROR_SECONDS) ?? Infinity;
  const gopEnds = findGops(longGops, targetSeconds).map((gop) => gop.end_s);
  return [nextStart, ...gopEnds].some((start) => Math.abs(seconds - start) < MAX_SKIP_ERROR_SECONDS);
}

/**
 * Calls `restartEngine` when a seek into a long GOP finds no decodable media. The browser drops the segments before the
 * next keyframe, and a library takes that for a gap and skips it, so such a skip is undone.
 */
export function watchSeeks(
  video: HTMLVideoElement,
  longGops: LongGop[],
  signal: AbortSignal,
  restartEngine: () => void,
): void {
  let pendingSeek: { targetSeconds: number; timer: number } | undefined;
  const cancelRestart = (): void => {
    clearTimeout(pendingSeek?.timer);
    pendingSeek = undefined;
  };
  const handleSeek = (): void => {
    const { buffered, currentTime } = video;
    if (currentTime === pendingSeek?.targetSeconds) return;
    if (pendingSeek !== undefined && isSkipToNextRange(buffered, longGops, pendingSeek.targetSeconds, currentTime)) {
      video.currentTime = pendingSeek.targetSeconds;
      return;
    }
    cancelRestart();
    if (findDecodeStart(longGops, currentTime) === currentTime) return;
    const timer = setTimeout(() => {
      pendingSeek = undefined;
      if (video.seeking && measureForwardBuffer(video.buffered, currentTime) === 0) restartEngine();
    }, 1000 * RESTART_DELAY_SECONDS);
    pendingSeek = { targetSeconds: currentTime, timer };
  };
  const handleSeekEnd = (): void => {
    if (!video.seeking) cancelRestart();
  };
  video.addEventListener("seeking", handleSeek, { signal });
  video.addEventListener("seeked", handleSeekEnd, { signal });
  signal.addEventListener("abort", cancelRestart);
}

/** Plays `video` fast, hidden and muted until `targetSeconds`, so that the browser never has to hold a whole GOP. */
export function runPreRoll(
  video: HTMLVideoElement,
  targetSeconds: number,
  signal: AbortSignal,
  onEnd: () => void,
): void {
  const { muted } = video;
  const lifetime = new AbortController();
  signal.addEventListener("abort", () => lifetime.abort(), { signal: lifetime.signal });
  lifetime.signal.addEventListener("abort", () => {
    video.muted = muted;
    video.style.visibility = "";
    video.playbackRate = video.defaultPlaybackRate;
  });
  video.muted = video.autoplay = true;
  video.style.visibility = "hidden";
  const updateRate = (): void => {
    if (video.readyState < HTMLMediaElement.HAVE_CURRENT_DATA || video.seeking) return;
    const remainingSeconds = targetSeconds - video.currentTime;
    if (remainingSeconds > UPDATE_INTERVAL_SECONDS && !video.ended) {
      // The clock follows the audio past the end of the video's buffer, and the library would then omit a segment.
      const playableSeconds = Math.min(remainingSeconds, measureForwardBuffer(video.buffered, video.currentTime));
      video.playbackRate = Math.min(Math.max(playableSeconds / (2 * UPDATE_INTERVAL_SECONDS), 1), MAX_PLAYBACK_RATE);
      if (video.paused) video.play().catch(() => undefined);
      return;
    }
    if (remainingSeconds < 0) video.currentTime = targetSeconds;
    lifetime.abort();
    onEnd();
  };
  for (const type of ["canplay", "timeupdate", "pause"])
    video.addEventListener(type, updateRate, { signal: lifetime.signal });
}
