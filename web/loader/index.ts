export { attachDashLoader } from "./dash_adapter.js";
export type { FileProgress } from "./file_loader.js";
export type { PlaybackInfo } from "./gateway_client.js";
export { createHlsLoader } from "./hls_adapter.js";
export { HttpError, readHttpError } from "./http_error.js";
export { openPlayback, type Playback, type PlaybackOptions } from "./playback.js";
export type { PlayerState } from "./position_reporter.js";
export { attachShakaLoader } from "./shaka_adapter.js";
