// Lets dash.js play audio that outlasts the video.
import type * as DashModule from "dashjs";
import type { EngineOptions } from "./engine.js";

/** dash.js passes a shorter tail by itself. */
const MIN_TAIL_SECONDS = 1;

export interface TimedManifest {
  mediaPresentationDuration: number;
  Period: {
    AdaptationSet: {
      contentType: string;
      Representation: {
        SegmentTemplate: { timescale: number; SegmentTimeline: { S: { t: number; d: number; r: number }[] } };
      }[];
    }[];
  }[];
}

/** A seek completes only if each track has a segment at its target, so the last video segment is listed until the end. */
export function extendLastVideoSegments(manifest: TimedManifest): void {
  const sets = manifest.Period[0].AdaptationSet.filter((set) => set.contentType === "video");
  for (const { SegmentTemplate: template } of sets.flatMap((set) => set.Representation)) {
    const runs = template.SegmentTimeline.S;
    const last = runs[runs.length - 1];
    const startTicks = last.t + last.r * last.d;
    const durationTicks = Math.round(manifest.mediaPresentationDuration * template.timescale) - startTicks;
    if (durationTicks - last.d < MIN_TAIL_SECONDS * template.timescale) continue;
    if (--last.r < 0) runs.pop();
    runs.push({ t: startTicks, d: durationTicks, r: 0 });
  }
}

/**
 * dash.js buffers at most 1 s more audio than video, with any settings, and a browser passes the end of the video only
 * after the last audio segment. So video that is buffered to its end counts as lasting until the end of the film.
 */
export function extendCompleteVideo(player: DashModule.MediaPlayerClass, { video, signal }: EngineOptions): void {
  let isComplete = false;
  player.on("bufferingCompleted", ({ mediaType }: { mediaType?: string }) => (isComplete ||= mediaType === "video"));
  video.addEventListener("seeking", () => (isComplete = false), { signal });
  const metrics = player.getDashMetrics();
  const getBufferLevel = metrics.getCurrentBufferLevel.bind(metrics);
  metrics.getCurrentBufferLevel = (type) =>
    type === "video" && isComplete ? video.duration - video.currentTime : getBufferLevel(type);
}
