# Alert rules for one cluster, whose servers are scraped under job names that start with "stripecast".
# Every head-end reports the whole cluster, so the rules take the maximum over the head-ends.
groups:
  - name: stripecast
    interval: 5s
    rules:
      - alert: StripecastNodeDown
        expr: max(sum without (state) (stripecast_cluster_nodes{state=~"down|suspected|disk_failed"})) > 0
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} storage nodes are down or unresponsive"
          description: Find them with `stripecast status`, then repair or retire them.
      - alert: StripecastNoSpare
        expr: max(stripecast_cluster_groups_without_spare) > 0
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} groups have no spare"
          description: Start a node in a failure domain that those groups do not use.
      - alert: StripecastGroupDegraded
        expr: max(stripecast_cluster_groups{redundancy="degraded"}) > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} groups lack a slot, and no rebuild runs"
          description: >-
            The least protected group survives
            {{ with query "min(stripecast_group_tolerable_faults)" }}{{ . | first | value }}{{ end }} more faults.
            Restart the node or add a spare.
      - alert: StripecastDoubleFault
        expr: min by (group) (stripecast_group_tolerable_faults{parity_count="2"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} has two faulty slots, and survives no further fault"
          description: Restart those nodes or add spares, and start no maintenance until it has recovered.
      - alert: StripecastGroupUnavailable
        expr: max(stripecast_cluster_groups{redundancy="unavailable"}) > 0
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} groups have more faulty slots than parities"
          description: Their viewers stall. Bring back a node with its disk; do not erase any of them.
      - alert: StripecastRebuildSlow
        expr: max(stripecast_cluster_groups{redundancy="rebuilding"}) > 0
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "A rebuild has run for 6 hours"
          description: Check the link and the disk of the rebuilding node.
      - alert: StripecastTitlesDamaged
        expr: max(stripecast_catalog_damaged_titles) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} titles have no intact replica"
          description: Restore any unavailable group, then ingest the sources of `stripecast titles --damaged` again.
      - alert: StripecastGroupDamaged
        expr: max(stripecast_cluster_groups{redundancy="damaged"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} groups have replicas with lost units"
          description: No other replica has repaired them. `stripecast status` names the titles that have no intact one.
      - alert: StripecastDiskCorrupting
        expr: increase(stripecast_repaired_pieces_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has repaired corrupt data"
          description: Check its disk, and consider `stripecast nodes replace`.
      - alert: StripecastDiskFull
        expr: stripecast_stored_bytes / (stripecast_stored_bytes + stripecast_free_bytes) > 0.9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full"
          description: Delete titles, or add a group and run `stripecast groups rebalance`.
      - alert: StripecastViewersStalling
        expr: >-
          min_over_time((
            sum(stripecast_stalled_viewers) + (sum(increase(stripecast_stalls_total[1m])) or vector(0))
            - 0.01 * max(stripecast_cluster_viewers)
          )[15s:5s]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of the viewers are stalled, or have stalled in the last minute"
          description: The dashboard shows the group. The `stream_ended` log records show titles and positions.
      - alert: StripecastViewersRefused
        expr: sum by (resource) (rate(stripecast_refusals_total[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Viewers are refused for lack of {{ $labels.resource }} capacity"
          description: Add a group; `stripecast size` computes how many are needed.
      - alert: StripecastMetadataUnavailable
        expr: stripecast_metadata_available == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot use etcd"
          description: Playback continues, but ingest and the assignment of spares need etcd.
      - alert: StripecastNoHeadend
        expr: absent(stripecast_cluster_headends)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No head-end reports metrics"
          description: Playback continues, but no viewer can start, and most of these alerts cannot fire.
      - alert: StripecastTargetDown
        expr: >-
          up{job=~"stripecast.*"} == 0 unless on ()
          count(up{job=~"stripecast.*"} == 0) <= max(stripecast_cluster_nodes{state="maintenance"})
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
          description: Check its service and its log.
      - alert: StripecastCertificateExpiring
        expr: stripecast_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days"
          description: No viewer can connect after that. Replace the files; the daemon loads them without a restart.
