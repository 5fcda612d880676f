// The part of GET /v1/status that the dashboard shows.

export interface NodeStatus {
  name: string;
  group: number | null;
  slot: number | null;
  state: "active" | "rebuilding" | "suspected" | "disk_failed" | "down" | "spare" | "replaced" | "orphaned";
  failure_domain: string;
  egress_mbit: number;
  link_load: number;
  reconstructions_per_second: number;
  active_chain_count: number;
  min_slack_s: number | null;
  stored_bytes: number;
  free_bytes: number;
  maintenance_remaining_s: number | null;
  rebuild: { done_bytes: number; total_bytes: number; mbit: number; remaining_s: number | null } | null;
}

export interface GroupStatus {
  group: number;
  owner: string;
  redundancy: "full" | "degraded" | "rebuilding" | "unavailable";
  is_draining: boolean;
  has_spare: boolean;
  is_admitting: boolean;
  admitted_viewers: number;
  capacity_viewers: number;
}

export interface ClusterStatus {
  headend: string;
  time_unix_s: number;
  is_metadata_available: boolean;
  nodes: NodeStatus[];
  groups: GroupStatus[];
  headends: { name: string; state: "up" | "down"; group_count: number }[];
  events: { time_unix_s: number; type: string; message: string }[];
}

export function sumBy<T>(items: T[], getValue: (item: T) => number): number {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

export function findMinSlack(nodes: NodeStatus[]): number | null {
  const values = nodes.flatMap((node) => node.min_slack_s ?? []);
  return values.length > 0 ? Math.min(...values) : null;
}
