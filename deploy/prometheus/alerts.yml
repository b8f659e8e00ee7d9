# docs/runbook.md has an entry for each alert, under its name.
groups:
  - name: blocknat-capacity
    rules:
      # Every controller exports the same gateway series.
      - record: gateway:blocknat_available_blocks:ratio
        expr: >-
          min by (gateway, tenant) (blocknat_gateway_available_blocks / (blocknat_gateway_blocks > 0))

      - record: gateway_reason:blocknat_refusals:rate5m
        expr: max by (gateway, tenant, reason) (rate(blocknat_gateway_refusals_total[5m]))

      - alert: BlocknatPoolLow
        expr: gateway:blocknat_available_blocks:ratio < 0.3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.gateway }} has {{ $value | humanizePercentage }} of its blocks available.

      - alert: BlocknatPoolExhaustionPredicted
        expr: >-
          gateway:blocknat_available_blocks:ratio < 0.6
          and predict_linear(gateway:blocknat_available_blocks:ratio[30m], 3600) < 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: At the current rate, gateway {{ $labels.gateway }} runs out of blocks within an hour.

      - alert: BlocknatPoolExhausted
        expr: gateway_reason:blocknat_refusals:rate5m{reason=~"pool_exhausted|source_rule_exhausted"} > 0
        labels: {severity: critical}
        annotations:
          summary: Gateway {{ $labels.gateway }} refuses connections because it has no block left.

      - alert: BlocknatNoUsableBlock
        expr: max(blocknat_cluster_condition{condition="NoUsableBlock"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A gateway that has VMs has no active address, or its blocks are revoked.
      - alert: BlocknatFloorReduced
        expr: max by (gateway, tenant) (blocknat_gateway_floor_deficit_ports) > 0
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.gateway }} guarantees {{ $value }} fewer ports per VM than declared.

      - alert: BlocknatVmLimitReached
        expr: gateway_reason:blocknat_refusals:rate5m{reason=~"vm_.*_limit"} > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: A VM of gateway {{ $labels.gateway }} keeps reaching its {{ $labels.reason }}.

      - alert: BlocknatOverloaded
        expr: >-
          max_over_time(blocknat_border_flow_rate_limit[1m]) > 0
          or max_over_time(blocknat_agent_flow_rate_limit{cause="host"}[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is overloaded. `blocknat status` names the VMs that it limits."

      - alert: BlocknatDirectEgressRejected
        expr: blocknat_agent_rejected_egress_addresses > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.instance }} sends through the borders although egress is direct.

      - alert: BlocknatHostRefusingConnections
        expr: >-
          rate(blocknat_agent_refusals_total{
            reason=~"control_plane_down|grant_timeout|pending_queue_full|flow_table_full|overloaded|block_probation|stream_hold|unsaved_guest"
          }[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Host {{ $labels.instance }} refuses connections because of {{ $labels.reason }}.

  - name: blocknat-control-plane
    rules:
      - alert: BlocknatNoLeader
        expr: absent(blocknat_cluster_has_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller has a leader, so no block can be granted.

      - alert: BlocknatStoreUnavailable
        expr: max(blocknat_cluster_condition{condition="StoreUnavailable"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A controller cannot reach a quorum of the store.

      - alert: BlocknatStoreMemberNotVoting
        expr: blocknat_store_member_voting == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The store member of {{ $labels.instance }} has not rejoined.

      - alert: BlocknatWatermarkStalled
        expr: max(blocknat_cluster_condition{condition="WatermarkStalled"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Commits are not durable on enough nodes to be used.

      - alert: BlocknatHistoryLost
        expr: max(blocknat_cluster_condition{condition="HistoryLost"}) == 1
        labels: {severity: critical}
        annotations:
          summary: A node has seen commits that the controllers no longer have. Grants are stopped.

      - alert: BlocknatFenceBlocked
        expr: max(blocknat_cluster_condition{condition="FenceBlocked"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Revoked blocks are waiting for a silent border.

      - alert: BlocknatRevocationSuspended
        expr: max(blocknat_cluster_condition{condition="RevocationSuspended"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Many hosts are silent at once, so none is revoked.

      - alert: BlocknatLeaseHistoryShort
        expr: >-
          (time() - blocknat_history_start_timestamp_seconds) / 86400
          * blocknat_history_capacity_bytes / (blocknat_history_bytes > 0) < 90
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} has room for only {{ $value | humanize }} days of lease history.
      - alert: BlocknatLeaseHistoryGap
        expr: increase(blocknat_history_write_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} could not write its lease history.

      - alert: BlocknatUsageStoreFailing
        expr: increase(blocknat_usage_store_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} cannot use its usage records.

  - name: blocknat-nodes
    rules:
      - alert: BlocknatNodeDown
        expr: up{job=~"blocknat-(controller|border|agent)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.job }} at {{ $labels.instance }} cannot be scraped.

      - alert: BlocknatHostsDisconnected
        expr: min(blocknat_cluster_hosts{state="disconnected"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The controllers do not hear {{ $value }} declared host(s).

      - alert: BlocknatBorderOutOfSync
        expr: >-
          max by (border) (blocknat_cluster_border_in_sync) == 0
          unless max by (border) (blocknat_cluster_border_drained) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Border {{ $labels.border }} does not have the committed lease map.

      - alert: BlocknatBorderUnhealthy
        expr: blocknat_border_condition{condition!~"healthy|drained"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Border {{ $labels.instance }} reports {{ $labels.condition }}.

      - alert: BlocknatBorderLosingPackets
        expr: max_over_time(blocknat_border_packet_loss[5m]) == 1
        labels: {severity: warning}
        annotations:
          summary: Border {{ $labels.instance }} loses packets on its {{ $labels.side }}.

      - alert: BlocknatBorderRelaying
        expr: blocknat_border_relayed_hosts > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Border {{ $labels.instance }} reaches {{ $value }} hosts only through other borders.

      - alert: BlocknatNoHealthyBorder
        expr: >-
          absent(blocknat_border_condition{condition="healthy"} == 1)
          or on () min(blocknat_cluster_condition{condition="NoHealthyBorder"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No border is healthy.

      - alert: BlocknatHostWithoutBorder
        expr: max(blocknat_cluster_condition{condition="HostWithoutBorder"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A host that has VMs reaches no border.

      - alert: BlocknatZoneDown
        expr: max(blocknat_cluster_condition{condition="ZoneDown"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller, border or host of a zone is connected.

      - alert: BlocknatRouterSessionDown
        expr: max(blocknat_cluster_condition{condition="RouterSessionDown"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A BGP session between a border and a router is down.
      - alert: BlocknatSlowFailureDetection
        expr: max(blocknat_cluster_condition{condition="SlowFailureDetection"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A router would keep a silent border for longer than 1.5 s.
      - alert: BlocknatBirdConfigOutdated
        expr: max(blocknat_cluster_condition{condition="BirdConfigOutdated"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A border's BIRD lacks some of its BFD sessions with the daemon.
      - alert: BlocknatAddressNotAnnounced
        expr: max(blocknat_cluster_condition{condition="AddressNotAnnounced"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No border announces a public address of a gateway that has VMs.
      - alert: BlocknatAddressProbesFail
        expr: count(blocknat_agent_unreachable_addresses > 0 or blocknat_agent_addresses_unverified == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The router does not return the address probes of {{ $value }} hosts.
      - alert: BlocknatUplinkOutage
        expr: max(blocknat_agent_uplink_outage_suspected) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: No border receives packets from the internet, so UDP and ICMP holds wait.

      - record: instance:blocknat_kernel_packets:rate5m
        expr: >-
          sum by (instance) (rate(blocknat_fast_path_packets_total[5m]))
          + sum by (instance) (rate(blocknat_fast_path_slow_packets_total[5m]))

      - record: instance_reason:blocknat_slow_packets:ratio
        expr: >-
          sum by (instance, reason) (rate(blocknat_fast_path_slow_packets_total[5m]))
          / on (instance) group_left instance:blocknat_kernel_packets:rate5m

      - alert: BlocknatFastPathBypassed
        expr: >-
          instance_reason:blocknat_slow_packets:ratio > 0.1
          and on (instance) instance:blocknat_kernel_packets:rate5m > 1000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.instance }} handles {{ $value | humanizePercentage }} of its packets in user space ({{ $labels.reason }}).

      - alert: BlocknatFastPathBlocksExceeded
        expr: blocknat_fast_path_excluded_addresses > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Border {{ $labels.instance }} forwards {{ $value }} public addresses in user space.

      - alert: BlocknatInboundFlood
        expr: avg_over_time(blocknat_agent_flood_limits[2m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.instance }} is limiting an inbound flood.

      - alert: BlocknatFlowLogIncomplete
        expr: increase(blocknat_agent_flow_log_dropped_events_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.instance }} dropped flow log records.

      - alert: BlocknatCertificateExpiring
        expr: max by (role, node) (blocknat_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.role }} {{ $labels.node }} expires within 30 days.
