import type { Deadline } from "./deadline.js";
import type { GatewayClient } from "./gateway_client.js";
import { isFinalStatus } from "./http_error.js";
import type { NodeHealth } from "./node_health.js";
import { listNodeChoices, type NodeChoice, type NodeMap, type Segment, type SegmentMap } from "./segment_map.js";
import { joinChunks, type Progress, type RequestSource, type TransferRequest } from "./transfer.js";

const PROBE_TIMEOUT_MS = 1500;
const MIN_MAP_LIFETIME_MS = 1000;

export interface SegmentRequest {
  deadline: Deadline;
  signal: AbortSignal;
  onProgress: (progress: Progress) => void;
  onFailover: () => void;
}

/** Fetches the segments of one track: unit by unit from the nodes if its map lists them, and otherwise from gateways. */
export class TrackClient {
  /** A node spreads a crowd by asking that the first segment not play before this time. */
  earliestStartMs = 0;
  private mapExpiryMs = 0;

  private constructor(
    private readonly gateways: GatewayClient,
    private readonly health: NodeHealth,
    private readonly directory: string,
    private readonly signal: AbortSignal,
    public map: SegmentMap,
  ) {
    this.adoptMap(map);
  }

  /** `directory` is the track's, relative to the playback's. `signal` ends all background requests. */
  static async open(
    gateways: GatewayClient,
    health: NodeHealth,
    directory: string,
    signal: AbortSignal,
  ): Promise<TrackClient> {
    return new TrackClient(gateways, health, directory, signal, await fetchMap(gateways, directory, signal));
  }

  async fetchSegment(segment: Segment, request: SegmentRequest): Promise<ArrayBuffer> {
    const { deadline, signal, onProgress, onFailover } = request;
    const chunks: Uint8Array[] = [];
    let total: Progress = { loadedBytes: 0, latencyMs: 0, transferMs: 0 };
    const addProgress = ({ loadedBytes, latencyMs, transferMs }: Progress): Progress => ({
      loadedBytes: total.loadedBytes + loadedBytes,
      latencyMs: total.loadedBytes > 0 ? total.latencyMs : latencyMs,
      transferMs: total.transferMs + transferMs,
    });
    const parts = this.getNodes() ? segment.units.map((unit) => [unit]) : [segment.units];
    for (const units of parts) {
      const path = `${this.directory}${String(units[0])}-${String(units[units.length - 1])}.m4s`;
      const isFirstUnit = chunks.length === 0;
      const getDeadlineMs = (): number | null => deadline.timeMs ?? (isFirstUnit ? null : 0);
      const requestMs = performance.now();
      const result = await this.gateways.fetchFile(path, {
        deadline,
        expectedLength: segment.expectedLength - total.loadedBytes,
        isResumable: true,
        signal,
        onProgress: (progress) => onProgress(addProgress(progress)),
        onFailover,
        ...(this.getNodes() && this.planNodeRequests(units[0], path, getDeadlineMs)),
      });
      result.chunks.forEach((chunk) => chunks.push(chunk));
      total = addProgress(result);
      this.gateways.downlink.recordTransfer(result.loadedBytes, result.transferMs);
      if (!this.getNodes()) continue;
      this.health.recordCompletedUnit(
        result.lastSource.role === "gateway" ? null : result.lastSource.server,
        requestMs,
      );
      // The stream may have moved from a group that no longer answers.
      if (result.lastSource.role === "gateway") this.refreshMap();
      if (this.health.isEveryNodeUnreachable()) this.gateways.convertPlayback();
    }
    return joinChunks(chunks);
  }

  private getNodes(): NodeMap | undefined {
    return this.gateways.mayUseNodes() ? this.map.nodes : undefined;
  }

  /** The order is the unsuspected nodes, the gateways, and then the suspected nodes. */
  private planNodeRequests(unit: number, path: string, getDeadlineMs: () => number | null): Partial<TransferRequest> {
    const listSources = (): RequestSource[] => {
      const nodes = this.getNodes();
      if (nodes === undefined) return this.gateways.listSources(path);
      const isSuspected = (slot: number): boolean => this.health.isSuspected(nodes.node_urls[slot]);
      const choices = listNodeChoices(nodes, unit, isSuspected);
      const createSource = (choice: NodeChoice): RequestSource => ({
        server: nodes.node_urls[choice.slot],
        role: choice.avoidedSlots === 0 ? "holder" : "alternate",
        getUrl: () => this.formatUnitUrl(nodes, unit, choice, getDeadlineMs()),
      });
      return [
        ...choices.filter(({ slot }) => !isSuspected(slot)).map(createSource),
        ...this.gateways.listSources(path),
        ...choices.filter(({ slot }) => isSuspected(slot)).map(createSource),
      ];
    };
    // Only a gateway's error is final, because a node's may come from an outdated map.
    const handleResponse = (source: RequestSource, response: Response): boolean => {
      if (source.role === "gateway") return isFinalStatus(response.status);
      this.health.recordNodeResponse();
      const startDelayMs = Number(response.headers.get("stripecast-start-delay-ms"));
      if (startDelayMs > 0) this.earliestStartMs = performance.now() + startDelayMs;
      const version = Number(response.headers.get("stripecast-group-version"));
      const isRejected = response.status >= 400 && response.status < 500;
      if (isRejected || version > (this.map.nodes?.group_version ?? Infinity)) this.refreshMap();
      return false;
    };
    const requestMs = performance.now();
    const onSuspected = (source: RequestSource): void => {
      if (source.role === "gateway") return this.gateways.avoidGateway(source.server);
      this.health.suspectNode(source.server, requestMs, performance.now());
      this.startProbes();
    };
    this.startProbes();
    return { listSources, handleResponse, onSuspected };
  }

  private formatUnitUrl(nodes: NodeMap, unit: number, choice: NodeChoice, deadlineMs: number | null): string {
    const url = new URL(`${nodes.node_urls[choice.slot]}/units/${nodes.ticket}/${this.map.track}/${String(unit)}`);
    if (deadlineMs !== null)
      url.searchParams.set("deadline_ms", String(Math.max(0, Math.round(deadlineMs - performance.now()))));
    if (choice.avoidedSlots !== 0) url.searchParams.set("avoid", String(choice.avoidedSlots));
    return url.href;
  }

  /** A probe names the unit after the last, so that the node answers 404 without reading anything. */
  private startProbes(): void {
    const nodes = this.getNodes();
    nodes?.node_urls.forEach((server, slot) => {
      if (!this.health.startProbe(server, performance.now())) return;
      const url = this.formatUnitUrl(nodes, nodes.holders.length, { slot, avoidedSlots: 0 }, null);
      const controller = new AbortController();
      const timer = setTimeout(() => controller.abort(), PROBE_TIMEOUT_MS);
      const finishProbe = (status: number | null): void => {
        clearTimeout(timer);
        if (status !== null) this.health.recordNodeResponse();
        this.health.finishProbe(server, status !== null && status < 500, performance.now());
      };
      fetch(url, { method: "HEAD", cache: "no-store", signal: controller.signal }).then(
        (response) => finishProbe(response.status),
        () => finishProbe(null),
      );
    });
  }

  /** The present map stays in use meanwhile, and if no gateway answers. */
  private refreshMap(): void {
    if (performance.now() < this.mapExpiryMs) return;
    this.mapExpiryMs = Infinity;
    const allowRefresh = (): void => void (this.mapExpiryMs = performance.now() + MIN_MAP_LIFETIME_MS);
    fetchMap(this.gateways, this.directory, this.signal)
      .then((map) => this.adoptMap(map))
      .then(allowRefresh, allowRefresh);
  }

  private adoptMap(map: SegmentMap): void {
    if (map.nodes?.node_urls[0] !== this.map.nodes?.node_urls[0]) this.health.recordNodeResponse();
    this.map = map;
    map.nodes?.node_urls.forEach((server, slot) => {
      if (((map.nodes?.unavailable_slots ?? 0) >> slot) & 1) this.health.recordHint(server, performance.now());
    });
  }
}

async function fetchMap(gateways: GatewayClient, directory: string, signal: AbortSignal): Promise<SegmentMap> {
  const { chunks } = await gateways.fetchFile(`${directory}map.json`, { signal });
  return JSON.parse(new TextDecoder().decode(joinChunks(chunks))) as SegmentMap;
}
