import type { ProgressListener } from "./file_loader.js";
import { createAbortError, HttpError, isFinalStatus } from "./http_error.js";
import type { Playback } from "./playback.js";

const RETRY_DELAY_MS = 500;

/** `fetch` rejects with a TypeError if it gets no response. */
function isOutage(error: unknown): boolean {
  if (error instanceof HttpError) return !isFinalStatus(error.status);
  return error instanceof TypeError || (error instanceof DOMException && error.name === "TimeoutError");
}

/** Rejects after `signal`, and never resolves. */
export function waitForAbort(signal: AbortSignal): Promise<never> {
  return new Promise((_resolve, reject) => {
    if (signal.aborted) reject(createAbortError());
    else signal.addEventListener("abort", () => reject(createAbortError()));
  });
}

/**
 * Loads a file for an adapter. A library gives up for good after a few failures, so the request lasts through an outage
 * of any length. After `playback.close()`, it stays pending until the library aborts it: an error would reach the viewer.
 */
export async function loadLibraryFile(
  playback: Playback,
  url: string,
  signal: AbortSignal,
  onProgress: ProgressListener,
): Promise<ArrayBuffer> {
  for (;;) {
    try {
      return await playback.loadFile(url, signal, onProgress);
    } catch (error) {
      if (playback.isClosed) return waitForAbort(signal);
      if (playback.signal.aborted || !isOutage(error)) throw error;
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}
