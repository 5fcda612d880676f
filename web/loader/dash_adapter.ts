import { getErrorStatus } from "./http_error.js";
import { loadLibraryFile } from "./library_request.js";
import { getMinBackBufferSeconds } from "./long_gops.js";
import type { Playback } from "./playback.js";
import { sampleProgress } from "./progress_sampler.js";

// The parts of the XHRLoader interface of dash.js that the adapter uses, so that the package depends on no library.
interface Request {
  url: string;
  responseType?: string;
  customData: {
    abort?: () => void;
    onabort?: () => void;
    onloadend?: () => void;
    onprogress?: (event: { loaded: number; total: number; lengthComputable: true; time: number }) => void;
  };
}
interface Loader {
  load: (request: Request, response: object) => boolean;
  abort: () => void;
  reset: () => void;
  resetInitialSettings: () => void;
}
interface Player {
  extend(name: string, factory: object, isOverride: boolean): void;
  getSettings(): { streaming?: { buffer?: { bufferToKeep?: number } } };
  updateSettings(settings: { streaming: { buffer: { bufferToKeep: number } } }): void;
}

function extendBackBuffer({ info }: Playback, player: Player): void {
  const bufferToKeep = getMinBackBufferSeconds(info);
  if (bufferToKeep > (player.getSettings().streaming?.buffer?.bufferToKeep ?? 0))
    player.updateSettings({ streaming: { buffer: { bufferToKeep } } });
}

/** Returns a function that aborts the request. */
function startRequest(playback: Playback, { url, responseType, customData }: Request, response: object): () => void {
  const controller = new AbortController();
  const onProgress = sampleProgress(({ loadedBytes, totalBytes, latencyMs }, byteCount, durationMs) => {
    const event = { total: totalBytes, lengthComputable: true as const };
    // dash.js takes the first event for the latency, and the others for the throughput.
    if (byteCount === loadedBytes) customData.onprogress?.({ ...event, loaded: 0, time: Math.max(latencyMs, 1) });
    customData.onprogress?.({ ...event, loaded: loadedBytes, time: durationMs });
  });
  const finishRequest = (fields: object): void => {
    if (controller.signal.aborted) return;
    controller.abort();
    Object.assign(response, { url, headers: {}, ...fields });
    customData.onloadend?.();
  };
  loadLibraryFile(playback, url, controller.signal, onProgress).then(
    (data) =>
      finishRequest({ status: 200, data: responseType === "arraybuffer" ? data : new TextDecoder().decode(data) }),
    (error: unknown) => finishRequest({ status: getErrorStatus(error), statusText: String(error) }),
  );
  return () => {
    if (controller.signal.aborted) return;
    controller.abort();
    customData.onabort?.();
  };
}

/** Call it before `player.initialize`, once for each player. Other URLs, such as licences, use the default loader. */
export function attachDashLoader(playback: Playback, player: Player): void {
  function createLoader(this: { parent: Loader }): Loader {
    const { load, abort } = this.parent;
    let abortRequest = abort;
    const abortLatest = (): void => abortRequest();
    return {
      load: (request, response) => {
        abortRequest = abort;
        if (!playback.hasFile(request.url)) return load(request, response);
        extendBackBuffer(playback, player); // The application may have changed the settings meanwhile.
        request.customData.abort = abortRequest = startRequest(playback, request, response);
        return true;
      },
      abort: abortLatest,
      reset: abortLatest,
      resetInitialSettings: abortLatest,
    };
  }
  player.extend("XHRLoader", createLoader, true);
}
