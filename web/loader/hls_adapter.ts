import type { FileProgress } from "./file_loader.js";
import { type DefaultConfig, flushLaterVideo, type Fragment, trackPlayers } from "./hls_buffer.js";
import { getErrorStatus } from "./http_error.js";
import { loadLibraryFile } from "./library_request.js";
import { getMinBackBufferSeconds } from "./long_gops.js";
import type { Playback } from "./playback.js";

/** hls.js compares a download's bytes with its duration at this interval. */
const CLOCK_INTERVAL_MS = 100;

// The parts of the loader interface of hls.js that the adapter uses, so that the package depends on no library.
type Stats = ReturnType<typeof createStats>;
interface Config {
  backBufferLength: number;
  timelineOffset?: number;
}
interface Context {
  url: string;
  responseType: string;
  frag?: Fragment;
}
interface Callbacks {
  onSuccess(response: object, stats: Stats, context: Context, details: null): void;
  onError(error: { code: number; text: string }, context: Context, details: null, stats: Stats): void;
  onAbort?(stats: Stats, context: Context, details: null): void;
  onProgress?(stats: Stats, context: Context, data: string | ArrayBuffer, details: null): void;
}
interface Loader {
  stats: Stats;
  load(context: Context, config: unknown, callbacks: Callbacks): void;
  abort(): void;
  destroy(): void;
}

function createStats() {
  return {
    aborted: false,
    loaded: 0,
    total: 0,
    retry: 0,
    chunkCount: 0,
    bwEstimate: 0,
    loading: { start: 0, first: 0, end: 0 },
    parsing: { start: 0, end: 0 },
    buffering: { start: 0, first: 0, end: 0 },
  };
}

/** hls.js passes its live configuration to each loader, and creates the first one before it has a playlist. */
function adaptConfig({ info }: Playback, config: Config): void {
  // A negative length is unlimited.
  if (config.backBufferLength >= 0)
    config.backBufferLength = Math.max(config.backBufferLength, getMinBackBufferSeconds(info));
  // A browser drops a keyframe before time 0, and its GOP.
  if (info.hidden_start_s > 0) config.timelineOffset ??= info.hidden_start_s;
}

/** Returns the value of `loader` in the configuration of hls.js. Other URLs, such as keys, use its default loader. */
export function createHlsLoader<LoaderClass>(
  playback: Playback,
  Hls: { DefaultConfig: { loader: LoaderClass } },
): LoaderClass {
  const DefaultLoader = Hls.DefaultConfig.loader as new (config: unknown) => Loader;
  const hasLongGops = playback.info.long_gops.length > 0;
  if (hasLongGops) trackPlayers(Hls.DefaultConfig as unknown as DefaultConfig);
  return class implements Loader {
    stats = createStats();
    context: Context | null = null;
    private callbacks: Callbacks | null = null;
    private defaultLoader: Loader | null = null;
    private readonly controller = new AbortController();

    constructor(private readonly hlsConfig: Config) {
      adaptConfig(playback, hlsConfig);
    }

    load(context: Context, config: unknown, callbacks: Callbacks): void {
      this.context = context;
      if (!playback.hasFile(context.url)) {
        this.defaultLoader = Object.assign(new DefaultLoader(this.hlsConfig), { stats: this.stats });
        return this.defaultLoader.load(context, config, callbacks);
      }
      this.callbacks = callbacks;
      const { stats } = this;
      let progress: FileProgress = { loadedBytes: 0, totalBytes: 0, latencyMs: 0, transferMs: 0 };
      // hls.js measures up to the present, so the start moves with every wait that is not the downlink's.
      const updateStats = (): void => {
        const firstByteMs = performance.now() - progress.transferMs;
        Object.assign(stats, { loaded: progress.loadedBytes, total: progress.totalBytes });
        Object.assign(stats.loading, { start: firstByteMs - progress.latencyMs, first: stats.loaded && firstByteMs });
      };
      updateStats();
      const timer = setInterval(updateStats, CLOCK_INTERVAL_MS);
      const finishLoad = (): boolean => {
        clearInterval(timer);
        this.callbacks = null;
        return !this.controller.signal.aborted;
      };
      const handleData = (buffer: ArrayBuffer): void => {
        if (!finishLoad()) return;
        updateStats();
        stats.loading.end = performance.now();
        const data = context.responseType === "arraybuffer" ? buffer : new TextDecoder().decode(buffer);
        callbacks.onProgress?.(stats, context, data, null);
        callbacks.onSuccess({ url: context.url, data, code: 200 }, stats, context, null);
      };
      const handleError = (error: unknown): void => {
        if (finishLoad()) callbacks.onError({ code: getErrorStatus(error), text: String(error) }, context, null, stats);
      };
      const handleProgress = (latest: FileProgress): void => {
        progress = latest;
        updateStats();
      };
      const loadData = async (): Promise<ArrayBuffer> => {
        const buffer = await loadLibraryFile(playback, context.url, this.controller.signal, handleProgress);
        if (hasLongGops && context.frag && !this.controller.signal.aborted)
          await flushLaterVideo(this.hlsConfig, context.frag);
        return buffer;
      };
      loadData().then(handleData, handleError);
    }

    abort(): void {
      this.defaultLoader?.abort();
      const { callbacks, context } = this;
      if (callbacks === null || context === null) return;
      this.stats.aborted = true;
      this.destroy();
      callbacks.onAbort?.(this.stats, context, null);
    }

    destroy(): void {
      this.defaultLoader?.destroy();
      this.callbacks = null;
      this.controller.abort();
    }
  } as LoaderClass;
}
