export interface Title {
  name: string;
  /** Lower versions belong to a deleted title of the same name. */
  first_version: number;
  duration_s: number;
}

export interface TitlePage {
  account: string;
  titles: Title[];
  has_more: boolean;
}

/** A GOP with segments that start without a keyframe. */
export interface LongGop {
  start_s: number;
  end_s: number;
}

export interface Playback {
  streamId: string;
  titleVersion: number;
  positionSeconds: number;
  durationSeconds: number;
  longGops: LongGop[];
  hiddenStartSeconds: number;
  /** The directory of the playlists and of the position route. */
  url: URL;
}

export type PlayerState = "playing" | "seeking" | "stalled" | "paused" | "stopped";

const REQUEST_TIMEOUT_MS = 15000;

/** An error response. A request without any response throws the browser's own error. */
export class ApiError extends Error {
  constructor(
    message: string,
    readonly status: number,
    readonly code: string,
    readonly retryAfterSeconds: number,
  ) {
    super(message);
  }
}

export function hasStatus(error: unknown, ...statuses: number[]): boolean {
  return error instanceof ApiError && statuses.includes(error.status);
}

const linkUrl = new URL(`../links/${encodeURIComponent(location.hash.slice(1))}/`, location.href);

async function sendRequest(url: URL, body?: object): Promise<Response> {
  // With keepalive, the last position report survives the closing of the page.
  const options = body && { method: "POST", body: JSON.stringify(body), keepalive: true };
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response;
  const { error } = (await response.json().catch(() => ({}))) as { error?: { code: string; message: string } };
  const message = error?.message ?? `the gateway answered with status ${String(response.status)}`;
  throw new ApiError(message, response.status, error?.code ?? "", Number(response.headers.get("retry-after")) || 0);
}

async function requestJson<T>(url: URL, body?: object): Promise<T> {
  return (await (await sendRequest(url, body)).json()) as T;
}

export function listTitles(after: string): Promise<TitlePage> {
  return requestJson(new URL(`titles?after=${encodeURIComponent(after)}`, linkUrl));
}

/** Continues at the position of `streamId` if that still exists, and otherwise starts at the beginning. */
export async function startPlayback(title: string, streamId?: string): Promise<Playback> {
  try {
    const started = await requestJson<{
      stream_id: string;
      title_version: number;
      position_s: number;
      duration_s: number;
      long_gops?: LongGop[];
      hidden_start_s: number;
      url: string;
    }>(new URL("playbacks", linkUrl), { title, stream_id: streamId, replaces_revoked_stream: true });
    return {
      streamId: started.stream_id,
      titleVersion: started.title_version,
      positionSeconds: started.position_s,
      durationSeconds: started.duration_s,
      longGops: started.long_gops ?? [],
      hiddenStartSeconds: started.hidden_start_s,
      url: new URL(started.url, linkUrl),
    };
  } catch (error) {
    if (streamId !== undefined && hasStatus(error, 404)) return startPlayback(title);
    throw error;
  }
}

/** Throws the reason why the gateway does not serve `playback`, which the streaming libraries do not expose. */
export async function checkPlayback(playback: Playback): Promise<void> {
  await sendRequest(new URL("master.m3u8", playback.url));
}

let lastReportSequence = 0;

export async function reportPosition(playback: Playback, seconds: number, state: PlayerState): Promise<void> {
  await requestJson(new URL("position", playback.url), { position_s: seconds, state, sequence: ++lastReportSequence });
}
