import type { Deadline } from "./deadline.js";
import { createAbortError, readHttpError } from "./http_error.js";
import { type Attempt, type Failure, type Source, type TransferGoal, TransferPolicy } from "./transfer_policy.js";

/** A transfer fails after this time without a byte, which starts no earlier than its deadline. */
const MAX_SILENCE_MS = 30000;
/** Three round trips. A longer wait for the first byte is a server's queue or a failover, not the downlink. */
const MAX_LATENCY_MS = 300;

export interface RequestSource extends Source {
  /** Called when an attempt starts. */
  getUrl: () => string;
}

/** The times leave out what failed servers and the nodes' schedule have cost, so they measure the downlink. */
export interface Progress {
  loadedBytes: number;
  latencyMs: number;
  /** For which the bytes were under way. */
  transferMs: number;
}

export interface TransferRequest extends Omit<TransferGoal, "deadlineMs"> {
  deadline: Deadline;
  listSources: () => RequestSource[];
  /** All sources have the same bytes, so an attempt asks only for the remainder. */
  isResumable: boolean;
  /** Makes each attempt a POST request, which outlives the page. It must be safe to repeat. */
  createBody?: () => string;
  /** Asks each source only once, for a caller that needs the error soon and repeats the request itself. */
  isSingleRound?: boolean;
  signal: AbortSignal;
  /** Returns whether the response's error status ends the transfer. It sees every response. */
  handleResponse: (source: RequestSource, response: Response) => boolean;
  onSuspected: (source: RequestSource) => void;
  onProgress?: (progress: Progress) => void;
  /** Called when another source is asked for the remainder of a response that has begun. */
  onFailover?: () => void;
}

export interface TransferResult extends Progress {
  chunks: Uint8Array[];
  lastSource: RequestSource;
}

type RequestAttempt = Attempt<RequestSource>;

/** Carries out the decisions of a TransferPolicy with `fetch`. */
class Transfer {
  private readonly policy: TransferPolicy<RequestSource>;
  private readonly controllers = new Map<RequestAttempt, AbortController>();
  private readonly progress: Progress = { loadedBytes: 0, latencyMs: 0, transferMs: 0 };
  private chunks: Uint8Array[] = [];
  /** All chunks but the first of each sender, whose start is not observable. */
  private timed = { byteCount: 0, durationMs: 0 };
  private sender: RequestAttempt | null = null;
  private lastByteMs = performance.now();
  private lastError: Error | null = null;
  private attemptCount = 0;
  private timer = 0;

  constructor(
    private readonly request: TransferRequest,
    private readonly resolve: (result: TransferResult) => void,
    private readonly reject: (error: Error) => void,
  ) {
    const { deadline, expectedLength, downlinkBytesPerMs } = request;
    const goal = { deadlineMs: deadline.timeMs, expectedLength, downlinkBytesPerMs };
    this.policy = new TransferPolicy(goal, request.listSources);
    deadline.onAdvance = () => {
      goal.deadlineMs = deadline.timeMs;
      this.scheduleAttempt();
    };
    request.signal.addEventListener("abort", this.abort);
    if (request.signal.aborted) this.abort();
    else this.startAttempt();
  }

  private readonly abort = (): void => this.fail(createAbortError());

  private fail(error: Error): void {
    this.stop();
    this.reject(error);
  }

  private stop(): void {
    this.request.deadline.onAdvance = () => undefined;
    clearTimeout(this.timer);
    this.request.signal.removeEventListener("abort", this.abort);
    this.cancelAttempts([...this.controllers.keys()]);
  }

  private cancelAttempts(attempts: RequestAttempt[]): void {
    for (const attempt of attempts) {
      this.controllers.get(attempt)?.abort();
      this.controllers.delete(attempt);
    }
  }

  private scheduleAttempt(): void {
    clearTimeout(this.timer);
    const startMs = this.policy.getNextAttemptMs();
    // A timer can fire a little early.
    this.timer = setTimeout(() => this.startAttempt(Math.max(startMs, performance.now())), startMs - performance.now());
  }

  private startAttempt(nowMs = performance.now()): void {
    if (nowMs > Math.max(this.lastByteMs, this.request.deadline.timeMs ?? 0) + MAX_SILENCE_MS)
      return this.fail(this.lastError ?? new DOMException("no server has answered within 30 s", "TimeoutError"));
    if (this.request.isSingleRound && this.attemptCount++ >= this.request.listSources().length) {
      if (this.controllers.size === 0 && this.lastError !== null) return this.fail(this.lastError);
      this.timer = setTimeout(() => this.startAttempt(), MAX_SILENCE_MS);
      return;
    }
    const { attempt, cancelled } = this.policy.startAttempt(nowMs);
    this.cancelAttempts(cancelled);
    const controller = new AbortController();
    this.controllers.set(attempt, controller);
    this.scheduleAttempt();
    this.runAttempt(attempt, controller.signal).catch((error: unknown) => {
      if (!controller.signal.aborted) this.recordFailure(attempt, "unreachable", error as Error);
    });
    if (this.sender !== null) this.request.onFailover?.();
  }

  private recordFailure(attempt: RequestAttempt, failure: Failure, error: Error): void {
    if (attempt.source.role === "gateway") this.lastError = error;
    this.cancelAttempts([attempt]);
    this.policy.recordFailure(attempt, failure, performance.now());
    this.scheduleAttempt();
  }

  private async runAttempt(attempt: RequestAttempt, signal: AbortSignal): Promise<void> {
    const { isResumable, createBody, handleResponse } = this.request;
    const offset = isResumable ? this.progress.loadedBytes : 0;
    // With the browser's cache, a request would wait for an open one of the same URL.
    const options: RequestInit = { signal, cache: "no-store" };
    if (offset > 0) options.headers = { Range: `bytes=${String(offset)}-` };
    if (createBody) Object.assign(options, { method: "POST", body: createBody(), keepalive: true });
    const response = await fetch(attempt.source.getUrl(), options);
    const isFinal = handleResponse(attempt.source, response);
    if (!response.ok || response.body === null) {
      const error = await readHttpError(response);
      if (signal.aborted) return;
      if (isFinal) return this.fail(error);
      return this.recordFailure(attempt, response.status >= 500 ? "unavailable" : "rejected", error);
    }
    const reader = response.body.getReader();
    const length = Number(response.headers.get("content-length") ?? NaN);
    let receivedLength = 0;
    // A connection that fails after the last byte of a segment must not cause a request for an empty range.
    while (!isResumable || receivedLength !== length) {
      const { done, value } = await reader.read();
      if (signal.aborted) return;
      if (done) break;
      if (receivedLength === 0 && response.status !== 206) this.discardBytes();
      receivedLength += value.length;
      this.appendBytes(attempt, value);
    }
    this.controllers.delete(attempt); // An abort would close its connection.
    this.stop();
    this.resolve({ ...this.progress, chunks: this.chunks, lastSource: attempt.source });
  }

  private discardBytes(): void {
    this.chunks = [];
    this.progress.loadedBytes = 0;
    this.timed = { byteCount: 0, durationMs: 0 };
  }

  private appendBytes(attempt: RequestAttempt, bytes: Uint8Array): void {
    const nowMs = performance.now();
    if (this.sender === null) this.progress.latencyMs = Math.min(nowMs - attempt.startMs, MAX_LATENCY_MS);
    const { timed, progress } = this;
    if (this.sender === attempt) {
      timed.byteCount += bytes.length;
      timed.durationMs += nowMs - this.lastByteMs;
    }
    this.sender = attempt;
    this.lastByteMs = nowMs;
    this.chunks.push(bytes);
    progress.loadedBytes += bytes.length;
    const untimedMs = ((progress.loadedBytes - timed.byteCount) * timed.durationMs) / (timed.byteCount || 1);
    progress.transferMs = timed.durationMs + Math.min(untimedMs, progress.latencyMs);
    const { cancelled, suspected } = this.policy.recordBytes(attempt, bytes.length, nowMs);
    this.cancelAttempts(cancelled);
    suspected.forEach(this.request.onSuspected);
    this.scheduleAttempt();
    this.request.onProgress?.({ ...this.progress });
  }
}

/** Rejects with an HttpError, the browser's network error, or a DOMException after an abort or a timeout. */
export function runTransfer(request: TransferRequest): Promise<TransferResult> {
  return new Promise((resolve, reject) => new Transfer(request, resolve, reject));
}

export function joinChunks(chunks: Uint8Array[]): ArrayBuffer {
  const bytes = new Uint8Array(chunks.reduce((sum, chunk) => sum + chunk.length, 0));
  chunks.reduce((offset, chunk) => (bytes.set(chunk, offset), offset + chunk.length), 0);
  return bytes.buffer;
}
