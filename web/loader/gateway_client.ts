import { Deadline } from "./deadline.js";
import { HttpError, isFinalStatus, readHttpError } from "./http_error.js";
import { type RequestSource, runTransfer, type TransferRequest, type TransferResult } from "./transfer.js";
import { DownlinkEstimate } from "./transfer_policy.js";

/** The wait for an admission before the next gateway is asked, and the wait for the last gateway. */
const OPEN_TIMEOUT_MS = 2000;
const LAST_OPEN_TIMEOUT_MS = 15000;
/** A request that cannot fail over goes to this many gateways at once. */
const MAX_BROADCAST_COUNT = 3;

/** The response of `POST /links/TOKEN/playbacks`. */
export interface PlaybackInfo {
  stream_id: string;
  title_version: number;
  position_s: number;
  duration_s: number;
  long_gops: { start_s: number; end_s: number }[];
  hidden_start_s: number;
  /** WebVTT files, relative to `url`. Each is null if the title has none. */
  thumbnails_path: string | null;
  chapters_path: string | null;
  url: string;
  gateways: string[];
}

export interface PlaybackRequest {
  title?: string;
  stream_id?: string;
  replaces_revoked_stream?: boolean;
  allow_stale_position?: boolean;
  delivery: "direct" | "gateway";
}

/** Sends one playback's requests to whichever gateway answers. It keeps a gateway until that fails. */
export class GatewayClient {
  readonly downlink = new DownlinkEstimate();
  /** Base URLs that end with a slash, the current one first. */
  private gateways: string[];
  private readonly linkPath: string;
  private playbackPath = "";
  private isConverted = false;

  /** `signedUrl` is any URL under a link's directory. */
  constructor(signedUrl: string, otherGateways: string[]) {
    const match = /^([^?#]*\/)(links\/[^/?#]+)/.exec(signedUrl);
    if (match === null) throw new TypeError(`expected a signed URL such as https://HOST/links/TOKEN/master.m3u8`);
    this.gateways = [new URL(match[1], globalThis.document?.baseURI).href];
    this.linkPath = `${match[2]}/`;
    this.addGateways(otherGateways);
  }

  getPlaybackUrl(): string {
    return this.gateways[0] + this.playbackPath;
  }

  /** False once the playback uses only gateways. */
  mayUseNodes(): boolean {
    return !this.isConverted;
  }

  /** An admission is not idempotent, so the gateways are asked one at a time, and any response is final. */
  async openPlayback(request: PlaybackRequest): Promise<PlaybackInfo> {
    for (let remainingCount = this.gateways.length - 1; ; --remainingCount) {
      const [gateway] = this.gateways;
      const controller = new AbortController();
      const timer = setTimeout(() => controller.abort(), remainingCount > 0 ? OPEN_TIMEOUT_MS : LAST_OPEN_TIMEOUT_MS);
      try {
        const options = { method: "POST", body: JSON.stringify(request), signal: controller.signal };
        const response = await fetch(`${gateway}${this.linkPath}playbacks`, options);
        if (!response.ok) throw await readHttpError(response);
        const info = (await response.json()) as PlaybackInfo;
        this.playbackPath = info.url.replace(/^(\.\.\/)+/, "");
        this.addGateways(info.gateways);
        return info;
      } catch (error) {
        this.avoidGateway(gateway);
        if (error instanceof HttpError || remainingCount === 0) throw error;
      } finally {
        clearTimeout(timer);
      }
    }
  }

  /** From now on, each request asks its gateway to reserve the playback's whole rate. */
  convertPlayback(): void {
    this.isConverted = true;
  }

  /** `path` is relative to the playback's directory. */
  listSources(path: string): RequestSource[] {
    return this.gateways.map((server) => ({
      server,
      role: "gateway",
      getUrl: () => server + this.playbackPath + path + (this.isConverted ? "?delivery=gateway" : ""),
    }));
  }

  avoidGateway(server: string): void {
    this.gateways = [...this.gateways.filter((other) => other !== server), server];
  }

  /**
   * Posts `body`, which must be safe to repeat, for a page that may be gone before any response or failure.
   * Resolves when one gateway has accepted it, and rejects when all requests have failed.
   */
  broadcastBody(path: string, body: string): Promise<void> {
    const requests = this.listSources(path)
      .slice(0, MAX_BROADCAST_COUNT)
      .map(async (source) => {
        const response = await fetch(source.getUrl(), { method: "POST", body, keepalive: true });
        if (!response.ok) throw await readHttpError(response);
      });
    // ES2019 browsers lack `Promise.any`.
    return new Promise((resolve, reject) => {
      const settledRequests = requests.map((request) => request.then(resolve, () => undefined));
      Promise.all(settledRequests)
        .then(() => requests[0])
        .catch(reject);
    });
  }

  fetchFile(path: string, options: Partial<TransferRequest> & { signal: AbortSignal }): Promise<TransferResult> {
    return runTransfer({
      deadline: new Deadline(null),
      expectedLength: 0,
      downlinkBytesPerMs: this.downlink.getBytesPerMs(),
      isResumable: false,
      listSources: () => this.listSources(path),
      handleResponse: (_source, response) => isFinalStatus(response.status),
      onSuspected: (source) => this.avoidGateway(source.server),
      ...options,
    });
  }

  /** Each gets a random index, so that the viewers of a failed gateway spread over the others. */
  private addGateways(urls: string[]): void {
    for (const url of urls) {
      const gateway = new URL(url.replace(/\/?$/, "/")).href;
      if (this.gateways.includes(gateway)) continue;
      this.gateways.splice(1 + Math.floor(Math.random() * this.gateways.length), 0, gateway);
    }
  }
}
