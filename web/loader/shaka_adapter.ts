import { getErrorStatus } from "./http_error.js";
import { loadLibraryFile, waitForAbort } from "./library_request.js";
import { getMinBackBufferSeconds } from "./long_gops.js";
import type { Playback } from "./playback.js";
import { sampleProgress } from "./progress_sampler.js";

// The parts of Shaka Player that the adapter uses, so that the package depends on no library.
interface Request {
  method: string;
  retryParameters: object;
}
type ProgressCallback = (durationMs: number, byteCount: number, remainingBytes: number) => void;
type Plugin = (
  url: string,
  request: Request,
  type: unknown,
  onProgress: ProgressCallback,
  ...rest: unknown[]
) => unknown;
interface Player {
  configure(name: string, value: unknown): unknown;
  getConfiguration(): { streaming: { bufferBehind: number } };
}
interface Library {
  net: {
    HttpFetchPlugin: { parse: Plugin };
    NetworkingEngine: { registerScheme(scheme: string, plugin: Plugin, priority: undefined, hasProgress: true): void };
  };
  util: {
    AbortableOperation: new (promise: Promise<unknown>, onAbort: () => Promise<void>) => unknown;
    Error: (new (severity: number, category: number, code: number, ...data: unknown[]) => Error) &
      Record<"Severity" | "Category" | "Code", Record<string, number>>;
  };
}

/** Shaka Player's plug-ins are global, and it chooses one before a player's request filters have run. */
const playbacks = new Set<Playback>();
/** The default plug-in would admit a closed playback again. Only its URL is kept, so that its memory is freed. */
const closedUrls = new Set<string>();

/** `playback` is undefined if it is closed. */
function loadFile(
  { util }: Library,
  playback: Playback | undefined,
  url: string,
  type: unknown,
  request: Request,
  reportProgress: ProgressCallback,
): unknown {
  // The loader has its own timeouts, and a node may leave an early request silent.
  request.retryParameters = { ...request.retryParameters, connectionTimeout: 0, stallTimeout: 0 };
  const controller = new AbortController();
  const onProgress = sampleProgress(({ loadedBytes, totalBytes }, byteCount, durationMs) =>
    reportProgress(durationMs, byteCount, totalBytes - loadedBytes),
  );
  const convertError = (error: unknown): never => {
    const { Severity, Category, Code } = util.Error;
    const status = getErrorStatus(error);
    const severity = status === 401 || status === 403 ? Severity.CRITICAL : Severity.RECOVERABLE;
    if (controller.signal.aborted) throw new util.Error(severity, Category.NETWORK, Code.OPERATION_ABORTED, url, type);
    if (status === 0) throw new util.Error(severity, Category.NETWORK, Code.HTTP_ERROR, url, error, type);
    throw new util.Error(severity, Category.NETWORK, Code.BAD_HTTP_STATUS, url, status, String(error), {}, type);
  };
  const { signal } = controller;
  const file = playback ? loadLibraryFile(playback, url, signal, onProgress) : waitForAbort(signal);
  const response = file.then((data) => ({
    uri: url,
    originalUri: url,
    originalRequest: request,
    data,
    status: 200,
    headers: {},
  }));
  return new util.AbortableOperation(response.catch(convertError), () => Promise.resolve(controller.abort()));
}

/**
 * Call it before `player.load`. `shaka` is the library's namespace. This replaces the plug-in of the playback's scheme,
 * and passes other URLs, such as those of licences, to Shaka Player's default one.
 */
export function attachShakaLoader(playback: Playback, player: Player, shaka: object): void {
  const library = shaka as Library;
  const plugin: Plugin = (url, request, type, onProgress, ...rest) => {
    const owner = [...playbacks].find((candidate) => candidate.hasFile(url));
    const isPlaybackFile = owner !== undefined || [...closedUrls].some((closedUrl) => url.startsWith(closedUrl));
    if (isPlaybackFile && request.method === "GET") return loadFile(library, owner, url, type, request, onProgress);
    return library.net.HttpFetchPlugin.parse(url, request, type, onProgress, ...rest);
  };
  library.net.NetworkingEngine.registerScheme(playback.url.split(":")[0], plugin, undefined, true);
  playbacks.add(playback);
  playback.signal.addEventListener("abort", () => {
    playbacks.delete(playback);
    if (playback.isClosed) closedUrls.add(playback.url);
  });
  // The playlists' times are exact, so a seek need not load the segment before its target.
  player.configure("streaming.inaccurateManifestTolerance", 0);
  if (playback.info.long_gops.length === 0) return;
  const { bufferBehind } = player.getConfiguration().streaming;
  player.configure("streaming.bufferBehind", Math.max(bufferBehind, getMinBackBufferSeconds(playback.info)));
  // Whether a segment needs a pre-roll depends on the one that was appended before it, which a prefetch cannot know.
  player.configure("streaming.segmentPrefetchLimit", 0);
  // With HLS, it would take a pre-roll for a drift, and reset the browser's parser to correct that for the next segment.
  player.configure("manifest.hls.ignoreManifestTimestampsInSegmentsMode", true);
}
