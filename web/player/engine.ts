import type { Playback } from "./api.js";
import type { Choices, Menus } from "./menus.js";

/** A library requests the next segment when it holds less than this, so segments of up to 2.25 s fit in 6 s. */
export const BUFFER_TARGET_SECONDS = 3.75;
/** How much played media a library keeps. The loader extends that for long GOPs. */
export const BACK_BUFFER_SECONDS = 30;

export interface EngineOptions {
  video: HTMLVideoElement;
  playback: Playback;
  startSeconds: number;
  choices: Choices;
  /** Detaches the engine. */
  signal: AbortSignal;
  /** Called when media has arrived that the element cannot play yet. */
  onProgress: () => void;
  /** Called with the HTTP status of a failed request, which the library may repeat. */
  onErrorStatus: (status: number) => void;
  /** Called when the library has given up. */
  onError: (error: Error) => void;
}

export type MenuSource = () => Menus;

/** Attaches a streaming library to the video element. The result may be called once the video has its metadata. */
export type Engine = (options: EngineOptions) => MenuSource;
