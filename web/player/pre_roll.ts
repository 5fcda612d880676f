import type { Playback } from "./api.js";

const MAX_PLAYBACK_RATE = 16;
/** The interval of the `timeupdate` event. */
const UPDATE_INTERVAL_SECONDS = 0.25;

/** Returns where an engine must start so that it can decode `seconds`. From a later time, it skips to the next keyframe. */
export function findDecodeStart(playback: Playback, seconds: number): number {
  const gops = playback.longGops.filter((gop) => gop.start_s <= seconds && seconds < gop.end_s);
  return Math.min(seconds, ...gops.map((gop) => gop.start_s));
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
      video.playbackRate = Math.min(Math.max(remainingSeconds / (2 * UPDATE_INTERVAL_SECONDS), 1), MAX_PLAYBACK_RATE);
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
