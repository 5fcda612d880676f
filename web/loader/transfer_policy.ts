// When the transfer of one file asks another server. This module has no clock and no I/O. Times are in milliseconds.
// tools/load/http/transfer_policy.h has the same rules, and docs/loader-protocol.md explains them.

const SILENCE_TIMEOUT_MS = 750;
/** Nodes may queue a unit until 1.5 s before its deadline, so an earlier silence is no fault. */
export const FAILOVER_SLACK_MS = 1400;
const MAX_DOUBLING_COUNT = 3;
/** A browser passes on only whole TLS records. Two of them must fit in the silence timeout. */
const MIN_PROGRESS_BYTES = 32768;
const MIN_RETRY_DELAY_MS = 100;
/** A sender with less than this share of the downlink's rate is replaced if it would be late. */
const SLOW_SENDER_SHARE = 1 / 3;

export interface Source {
  /** The base URL. */
  server: string;
  role: "holder" | "alternate" | "gateway";
}

export interface Attempt<S extends Source> {
  readonly source: S;
  readonly startMs: number;
}

/** `unreachable`: no complete response. `unavailable`: a 5xx status. `rejected`: any other status. */
export type Failure = "unreachable" | "unavailable" | "rejected";

export interface TransferGoal {
  /** When the file must be complete. Null if the viewer is waiting for it. */
  deadlineMs: number | null;
  expectedLength: number;
  downlinkBytesPerMs: number;
}

export interface Decision<S extends Source> {
  cancelled: Attempt<S>[];
  /** They were asked before the attempt that has now delivered, and have failed or stayed silent. */
  suspected: S[];
}

/**
 * A silent attempt stays open while the next source is asked for the same offset, and the first byte decides between
 * them. So no byte is received twice, and a slow or interrupted downlink loses nothing to a retry.
 */
export class TransferPolicy<S extends Source> {
  private open: Attempt<S>[] = [];
  /** The open and the failed attempts since the last byte, unless their failure says nothing about their server. */
  private suspects: Attempt<S>[] = [];
  private askedServers = new Set<string>();
  private sender: { attempt: Attempt<S>; firstByteMs: number; byteCount: number } | null = null;
  private receivedLength = 0;
  private activityMs = 0;
  private hasLatestFailed = false;
  private roundCount = 0;
  private doublingCount = 0;
  private hasReplacedSlowSender = false;

  /** `listSources` returns at least one source, the best first. */
  constructor(
    private readonly goal: TransferGoal,
    private readonly listSources: () => S[],
  ) {}

  /** Returns when to call `startAttempt` again, unless another event comes first. */
  getNextAttemptMs(): number {
    if (this.hasLatestFailed && this.findUnaskedSource() !== undefined) return this.activityMs;
    if (this.open.length === 0)
      return this.activityMs + MIN_RETRY_DELAY_MS * 2 ** Math.min(this.roundCount, MAX_DOUBLING_COUNT);
    const timeoutMs = Math.max(SILENCE_TIMEOUT_MS, MIN_PROGRESS_BYTES / this.goal.downlinkBytesPerMs);
    return Math.max(this.activityMs + timeoutMs * 2 ** this.doublingCount, this.getLatestFailoverMs());
  }

  /** `cancelled` keeps the attempts at one server to two: the oldest, which may be next in its queue, and the new one. */
  startAttempt(nowMs: number): { attempt: Attempt<S>; cancelled: Attempt<S>[] } {
    let source = this.findUnaskedSource();
    if (source === undefined) {
      this.askedServers.clear();
      ++this.roundCount;
      if (this.open.length > 0) this.doubleTimeout();
      source = this.listSources()[0];
    }
    const attempt = { source, startMs: nowMs };
    const cancelled = this.open.filter((other) => other.source.server === attempt.source.server).slice(1);
    this.open = [...this.open.filter((other) => !cancelled.includes(other)), attempt];
    this.suspects.push(attempt);
    this.askedServers.add(source.server);
    this.activityMs = nowMs;
    this.hasLatestFailed = false;
    return { attempt, cancelled };
  }

  recordFailure(attempt: Attempt<S>, failure: Failure, nowMs: number): void {
    if (attempt === this.open[this.open.length - 1]) {
      this.hasLatestFailed = true;
      this.activityMs = nowMs;
    }
    this.open = this.open.filter((other) => other !== attempt);
    // An alternate is also unavailable if one of its inputs is.
    if (failure === "rejected" || (failure === "unavailable" && attempt.source.role === "alternate"))
      this.suspects = this.suspects.filter((other) => other !== attempt);
  }

  /** `cancelled` has all other attempts, and also `attempt` if it is too slow. Its bytes count in either case. */
  recordBytes(attempt: Attempt<S>, byteCount: number, nowMs: number): Decision<S> {
    const earlier = this.suspects.slice(0, this.suspects.indexOf(attempt)).map((other) => other.source);
    const decision = {
      cancelled: this.open.filter((other) => other !== attempt),
      suspected: earlier.filter((source) => source.server !== attempt.source.server),
    };
    if (attempt !== this.open[this.open.length - 1]) this.doubleTimeout();
    if (this.sender?.attempt === attempt) this.sender.byteCount += byteCount;
    else this.sender = { attempt, firstByteMs: nowMs, byteCount: 0 };
    this.open = [attempt];
    this.suspects = [attempt];
    this.askedServers = new Set([attempt.source.server]);
    this.receivedLength += byteCount;
    this.activityMs = nowMs;
    this.hasLatestFailed = false;
    this.roundCount = 0;
    if (this.isSenderTooSlow(this.sender.byteCount, nowMs - this.sender.firstByteMs, nowMs)) {
      this.hasReplacedSlowSender = true;
      this.recordFailure(attempt, "rejected", nowMs);
      decision.cancelled.push(attempt);
    }
    return decision;
  }

  private findUnaskedSource(): S | undefined {
    return this.listSources().find((source) => !this.askedServers.has(source.server));
  }

  private doubleTimeout(): void {
    this.doublingCount = Math.min(this.doublingCount + 1, MAX_DOUBLING_COUNT);
  }

  private getRemainingLength(): number {
    return Math.max(0, this.goal.expectedLength - this.receivedLength);
  }

  private getLatestFailoverMs(): number {
    const { deadlineMs, downlinkBytesPerMs } = this.goal;
    return (deadlineMs ?? -Infinity) - this.getRemainingLength() / downlinkBytesPerMs - FAILOVER_SLACK_MS;
  }

  /** The downlink itself may have slowed, so this holds only once. */
  private isSenderTooSlow(byteCount: number, elapsedMs: number, nowMs: number): boolean {
    if (this.hasReplacedSlowSender || elapsedMs < SILENCE_TIMEOUT_MS || nowMs < this.getLatestFailoverMs())
      return false;
    const bytesPerMs = byteCount / elapsedMs;
    return (
      bytesPerMs < SLOW_SENDER_SHARE * this.goal.downlinkBytesPerMs &&
      this.getRemainingLength() / bytesPerMs > FAILOVER_SLACK_MS &&
      this.findUnaskedSource() !== undefined
    );
  }
}

/** The rate of the recent responses, from their first byte to their last. */
export class DownlinkEstimate {
  private byteCount = 125; // 1 Mbit/s, with no weight.
  private durationMs = 1;

  getBytesPerMs(): number {
    return this.byteCount / this.durationMs;
  }

  recordTransfer(byteCount: number, durationMs: number): void {
    this.byteCount = this.byteCount / 2 + byteCount;
    this.durationMs = this.durationMs / 2 + Math.max(durationMs, 1);
  }
}
