import type { FileProgress, ProgressListener } from "./file_loader.js";

const MIN_SAMPLE_MS = 100;

/** For libraries that estimate the bandwidth from the bytes and the duration between two progress events. */
export function sampleProgress(
  onSample: (progress: FileProgress, byteCount: number, durationMs: number) => void,
): ProgressListener {
  let previous = { loadedBytes: 0, transferMs: 0 };
  return (progress) => {
    if (progress.loadedBytes < previous.loadedBytes) previous = { loadedBytes: 0, transferMs: 0 };
    const durationMs = progress.transferMs - previous.transferMs;
    if (durationMs < MIN_SAMPLE_MS && progress.loadedBytes < progress.totalBytes) return;
    onSample(progress, progress.loadedBytes - previous.loadedBytes, Math.max(durationMs, 1));
    previous = progress;
  };
}
