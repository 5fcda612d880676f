// When the transfer of one file asks another server. This module has no clock and no I/O. Times are in milliseconds.
// tools/load/http/transfer_policy.h has the same rules, and docs/loader-protocol.md explains them.

// src/protocol/deadlines.h has these two times, and those of the nodes that must agree with them.
export const SILENCE_TIMEOUT_MS = 750;
/** Nodes may queue a unit until 1.5 s before its deadline, so an earlier silence is no fault. */
export const FAILOVER_SLACK_MS = 1400;
const MAX_DOUBLING_COUNT = 3;
/** A browser passes on only whole TLS records. Two of them must fit in the silence timeout. */
const MIN_PROGRESS_BYTES = 32768;
const MIN_RETRY_DELAY_MS = 100;
/** A sender with less than this share of the downlink's rate is replaced if it would be late. */
const SLOW_SENDER_SHARE = 1 / 3;
/** A sender that has beaten a later request by one byte has this long to show its rate. */
const RACE_WINNER_TRIAL_MS = 400;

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
  private sender: { attempt: Attempt<S>; firstByteMs: number; byteCount: number; hasWonRace: boolean } | null = null;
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
    const silenceMs = Math.max(this.activityMs + timeoutMs * 2 ** this.doublingCount, this.getLatestFailoverMs());
    return this.sender?.hasWonRace ? Math.min(silenceMs, this.getReplacementMs()) : silenceMs;
  }

  /** `cancelled` keeps the attempts at one server to two: the oldest, which may be next in its queue, and the new one. */
  startAttempt(nowMs: number): { attempt: Attempt<S>; cancelled: Attempt<S>[] } {
    const replaced = this.sender?.hasWonRace ? this.replaceSlowSender(nowMs) : [];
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
    return { attempt, cancelled: [...replaced, ...cancelled] };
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
    const hasWonRace = attempt !== this.open[this.open.length - 1];
    if (hasWonRace) this.doubleTimeout();
    if (this.sender?.attempt === attempt && !hasWonRace) this.sender.byteCount += byteCount;
    else this.sender = { attempt, firstByteMs: nowMs, byteCount: 0, hasWonRace };
    this.open = [attempt];
    this.suspects = [attempt];
    this.askedServers = new Set([attempt.source.server]);
    this.receivedLength += byteCount;
    this.activityMs = nowMs;
    this.hasLatestFailed = false;
    this.roundCount = 0;
    decision.cancelled.push(...this.replaceSlowSender(nowMs));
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

  /** Returns from when the sender is too slow, if it sends no more. The downlink itself may be, so that holds once. */
  private getReplacementMs(): number {
    const { sender, goal } = this;
    const isAlone = this.open.length === 1 && this.open[0] === sender?.attempt;
    if (sender === null || !isAlone || this.hasReplacedSlowSender || this.getRemainingLength() === 0) return Infinity;
    const toleratedMs = goal.deadlineMs === null ? FAILOVER_SLACK_MS : FAILOVER_SLACK_MS / 2;
    const minBytesPerMs = Math.min(
      SLOW_SENDER_SHARE * goal.downlinkBytesPerMs,
      this.getRemainingLength() / toleratedMs,
    );
    const minTrialMs = Math.max(
      sender.hasWonRace ? RACE_WINNER_TRIAL_MS : SILENCE_TIMEOUT_MS,
      MIN_PROGRESS_BYTES / goal.downlinkBytesPerMs,
    );
    const trialMs = Math.max(minTrialMs, sender.byteCount / minBytesPerMs);
    if (this.findUnaskedSource() === undefined) return Infinity;
    return Math.max(sender.firstByteMs + trialMs, this.getLatestFailoverMs());
  }

  /** Returns the cancelled attempt, if any. */
  private replaceSlowSender(nowMs: number): Attempt<S>[] {
    if (nowMs < this.getReplacementMs()) return [];
    const [attempt] = this.open;
    this.hasReplacedSlowSender = true;
    this.recordFailure(attempt, "rejected", nowMs);
    return [attempt];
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
