export interface Title {
  name: string;
  duration_s: number;
}

export interface TitlePage {
  account: string;
  titles: Title[];
  has_more: boolean;
}

export interface Playback {
  streamId: string;
  positionSeconds: number;
  /** The directory of the playlists and of the position route. */
  url: URL;
}

export type PlayerState = "playing" | "paused" | "stopped";

export class ApiError extends Error {
  constructor(
    message: string,
    readonly status: number,
    readonly retryAfterSeconds: number,
  ) {
    super(message);
  }
}

const linkUrl = new URL(`../links/${encodeURIComponent(location.hash.slice(1))}/`, location.href);

async function requestJson<T>(url: URL, body?: object): Promise<T> {
  // With keepalive, the last position report survives the closing of the page.
  const response = await fetch(url, body && { method: "POST", body: JSON.stringify(body), keepalive: true });
  if (response.ok) return (await response.json()) as T;
  const failure = (await response.json().catch(() => ({}))) as { error?: { message: string } };
  const message = failure.error?.message ?? `the gateway answered with status ${String(response.status)}`;
  throw new ApiError(message, response.status, Number(response.headers.get("retry-after")));
}

export function listTitles(after: string): Promise<TitlePage> {
  return requestJson(new URL(`titles?after=${encodeURIComponent(after)}`, linkUrl));
}

/** Continues the stream `streamId` if it still exists, and otherwise starts at the beginning. */
export async function startPlayback(title: string, streamId?: string): Promise<Playback> {
  try {
    const started = await requestJson<{ stream_id: string; position_s: number; url: string }>(
      new URL("playbacks", linkUrl),
      { title, stream_id: streamId },
    );
    return { streamId: started.stream_id, positionSeconds: started.position_s, url: new URL(started.url, linkUrl) };
  } catch (error) {
    if (streamId !== undefined && error instanceof ApiError && error.status === 404) return startPlayback(title);
    throw error;
  }
}

/** Returns the id of the stream that holds the position. */
export async function reportPosition(playback: Playback, seconds: number, state: PlayerState): Promise<string> {
  const url = new URL("position", playback.url);
  return (await requestJson<{ stream_id: string }>(url, { position_s: seconds, state })).stream_id;
}
