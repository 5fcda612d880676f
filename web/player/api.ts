import type HlsClass from "hls.js";
import { HttpError, openPlayback, type Playback, type PlayerState, readHttpError } from "../loader/index.js";
import { getElement } from "./dom.js";

export type { Playback, PlayerState };

declare const Hls: typeof HlsClass; // index.html loads the library as a classic script.

export interface Title {
  name: string;
  /** Lower versions belong to a deleted title of the same name. */
  first_version: number;
  duration_s: number;
  poster_url: string | null;
}

export interface TitlePage {
  account: string;
  titles: Title[];
  has_more: boolean;
  next_after: string;
}

/** A GOP with segments that start without a keyframe. */
export interface LongGop {
  start_s: number;
  end_s: number;
}

const REQUEST_TIMEOUT_MS = 15000;

export function hasStatus(error: unknown, ...statuses: number[]): boolean {
  return error instanceof HttpError && statuses.includes(error.status);
}

const linkUrl = new URL(`../links/${encodeURIComponent(location.hash.slice(1))}/`, location.href);

export function resolveLinkUrl(relativeUrl: string): string {
  return new URL(relativeUrl, linkUrl).href;
}

export async function listTitles(search: string, after: string): Promise<TitlePage> {
  const query = `order=natural&search=${encodeURIComponent(search)}&after=${encodeURIComponent(after)}`;
  const url = new URL(`titles?${query}`, linkUrl);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw await readHttpError(response);
  return (await response.json()) as TitlePage;
}

/** Continues at the position of `streamId` if that still exists, and otherwise starts at the beginning. */
export async function startPlayback(title: string, streamId?: string): Promise<Playback> {
  try {
    return await openPlayback(linkUrl.href, {
      video: getElement("video", HTMLVideoElement),
      title,
      streamId,
      replacesRevokedStream: true,
      // Without Media Source Extensions, the browser itself fetches from the gateway.
      delivery: Hls.isSupported() ? "direct" : "gateway",
      reportsPosition: false,
    });
  } catch (error) {
    if (streamId !== undefined && hasStatus(error, 404)) return startPlayback(title);
    throw error;
  }
}

export function checkPlayback(playback: Playback): Promise<void> {
  return playback.checkAccess(AbortSignal.timeout(REQUEST_TIMEOUT_MS));
}

export function reportPosition(playback: Playback, seconds: number, state: PlayerState): Promise<void> {
  return playback.reportPosition(seconds, state, AbortSignal.timeout(REQUEST_TIMEOUT_MS));
}
