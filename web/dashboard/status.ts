// The part of GET /v1/status that the dashboard shows.

export interface NodeStatus {
  name: string;
  group: number | null;
  slot: number | null;
  state: "active" | "rebuilding" | "suspected" | "disk_failed" | "down" | "spare" | "replaced" | "orphaned";
  /** The node's own name if its configuration names no machine. */
  machine: string;
  disk: string | null;
  failure_domain: string;
  link_mbit: number;
  egress_mbit: number;
  link_load: number;
  reconstructions_per_second: number;
  active_chain_count: number;
  min_slack_s: number | null;
  total_bytes: number;
  stored_bytes: number;
  free_bytes: number;
  maintenance_remaining_s: number | null;
  rebuild: {
    done_bytes: number;
    total_bytes: number;
    mbit: number;
    remaining_s: number | null;
    is_blocked: boolean;
  } | null;
}

export interface StallCounts {
  stalled_viewers: number;
  recent_stall_count: number;
}

export interface GatewayStatus extends StallCounts {
  name: string;
  state: "up" | "down";
  recent_refusal_count: number;
}

export interface GroupStatus extends StallCounts {
  group: number;
  owner: string;
  redundancy: "full" | "damaged" | "degraded" | "rebuilding" | "unavailable";
  size: number;
  parity_count: number;
  /** How many more faulty nodes the group survives. */
  tolerable_faults: number;
  is_draining: boolean;
  has_spare: boolean;
  is_admitting: boolean;
  admitted_viewers: number;
  /** The admitted viewers that are paused or have left. */
  idle_viewers: number;
  capacity_viewers: number;
  recent_refusals?: Record<string, number>;
}

export interface MachineStatus {
  name: string;
  state: "up" | "degraded" | "down";
  node_count: number;
  link_mbit: number;
  maintenance_remaining_s: number | null;
}

export interface ClusterEvent {
  time_unix_s: number;
  type: string;
  message: string;
}

export interface ClusterStatus {
  headend: string;
  time_unix_s: number;
  is_metadata_available: boolean;
  is_starting: boolean;
  gateways: GatewayStatus[];
  recent_unavailable_count: number;
  machines: MachineStatus[];
  nodes: NodeStatus[];
  groups: GroupStatus[];
  /** Groups that exist, but that `groups` lacks since a loss of etcd. */
  unrestored_groups: number[];
  headends: { name: string; state: "up" | "down"; group_count: number }[];
  events: ClusterEvent[];
}

export function sumBy<T>(items: T[], getValue: (item: T) => number): number {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

export function groupBy<T, Key>(items: T[], getKey: (item: T) => Key): Map<Key, T[]> {
  const groups = new Map<Key, T[]>();
  for (const item of items) {
    const key = getKey(item);
    if (!groups.get(key)?.push(item)) groups.set(key, [item]);
  }
  return groups;
}

/** Adds the machine and the disk, unless the node's name consists of them. */
export function describeNode({ name, machine, disk }: NodeStatus): string {
  return disk === null || name === `${machine}-${disk}` ? name : `${name} (${machine}, ${disk})`;
}

export function findMinSlack(nodes: NodeStatus[]): number | null {
  const values = nodes.flatMap((node) => node.min_slack_s ?? []);
  return values.length > 0 ? Math.min(...values) : null;
}

export function countStalls({ groups, gateways }: ClusterStatus): StallCounts {
  const sources = [...groups, ...gateways];
  return {
    stalled_viewers: sumBy(sources, (source) => source.stalled_viewers),
    recent_stall_count: sumBy(sources, (source) => source.recent_stall_count),
  };
}

/** Returns the refusals of the last minute, and the resources that were short. */
export function countRefusals(status: ClusterStatus): { count: number; resources: string[] } {
  const { groups, gateways } = status;
  const refusals = [
    ...groups
      .flatMap((group) => Object.entries(group.recent_refusals ?? {}))
      .map(([resource, count]) => ({ resource, count })),
    ...gateways.map((gateway) => ({ resource: "gateway_link", count: gateway.recent_refusal_count })),
    { resource: "unavailable group", count: status.recent_unavailable_count },
  ].filter(({ count }) => count > 0);
  return {
    count: sumBy(refusals, ({ count }) => count),
    resources: [...new Set(refusals.map(({ resource }) => resource))],
  };
}

export interface CatalogSummary {
  damaged_title_count: number;
  /** The damaged titles that only lack an available group. */
  unavailable_title_count: number;
}
