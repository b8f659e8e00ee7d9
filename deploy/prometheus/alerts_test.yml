# Run with `promtool test rules alerts_test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a pool that empties in 100 minutes warns 50 minutes ahead
    interval: 1m
    input_series:
      - {series: 'blocknat_gateway_blocks{gateway="shop"}', values: 1000+0x100}
      - {series: 'blocknat_gateway_available_blocks{gateway="shop"}', values: 1000-10x100}
      - {series: 'blocknat_gateway_blocks{gateway="steady"}', values: 1000+0x100}
      - {series: 'blocknat_gateway_available_blocks{gateway="steady"}', values: 500+0x100}
    promql_expr_test:
      - expr: &pool_alerts count by (alertname, gateway) (ALERTS{alertstate="firing", gateway!=""})
        eval_time: 35m
        exp_samples: []
      - expr: *pool_alerts
        eval_time: 47m
        exp_samples:
          - {labels: '{alertname="BlocknatPoolExhaustionPredicted", gateway="shop"}', value: 1}
      - expr: *pool_alerts
        eval_time: 77m
        exp_samples:
          - {labels: '{alertname="BlocknatPoolExhaustionPredicted", gateway="shop"}', value: 1}
          - {labels: '{alertname="BlocknatPoolLow", gateway="shop"}', value: 1}

  - name: a drained border and one cut-off controller do not alert, but a lost leader does
    interval: 1m
    input_series:
      - {series: 'blocknat_cluster_has_leader{instance="a"}', values: 0+0x20}
      - {series: 'blocknat_cluster_has_leader{instance="b"}', values: 1+0x10 stale}
      - {series: 'blocknat_border_condition{instance="c", condition="healthy"}', values: 1+0x20}
      - {series: 'blocknat_cluster_border_in_sync{border="d"}', values: 0+0x20}
      - {series: 'blocknat_cluster_border_drained{border="d"}', values: 1+0x10 0+0x10}
    promql_expr_test:
      - expr: &all_alerts count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *all_alerts
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="BlocknatNoLeader"}', value: 1}
          - {labels: '{alertname="BlocknatBorderOutOfSync"}', value: 1}

  - name: a condition on one controller alerts, but a brief stall or suspension does not
    interval: 1m
    input_series:
      - {series: 'blocknat_cluster_has_leader{instance="a"}', values: 1+0x20}
      - {series: 'blocknat_border_condition{instance="c", condition="healthy"}', values: 1+0x20}
      - {series: 'blocknat_cluster_condition{instance="a", condition="WatermarkStalled"}', values: 0 1 0 0 1 1 0+0x14}
      - {series: 'blocknat_cluster_condition{instance="b", condition="WatermarkStalled"}', values: 0+0x20}
      - {series: 'blocknat_cluster_condition{instance="a", condition="RevocationSuspended"}', values: 0 1 0+0x4 1 1 0+0x11}
      - {series: 'blocknat_cluster_condition{instance="b", condition="RevocationSuspended"}', values: 0+0x20}
      - {series: 'blocknat_cluster_condition{instance="a", condition="HistoryLost"}', values: 0+0x20}
      - {series: 'blocknat_cluster_condition{instance="b", condition="HistoryLost"}', values: 0+0x10 1 0+0x8}
    promql_expr_test:
      - {expr: *all_alerts, eval_time: 1m, exp_samples: []}
      - {expr: *all_alerts, eval_time: 5m, exp_samples: [{labels: '{alertname="BlocknatWatermarkStalled"}', value: 1}]}
      - {expr: *all_alerts, eval_time: 8m, exp_samples: [{labels: '{alertname="BlocknatRevocationSuspended"}', value: 1}]}
      - {expr: *all_alerts, eval_time: 11m, exp_samples: [{labels: '{alertname="BlocknatHistoryLost"}', value: 1}]}
      - {expr: *all_alerts, eval_time: 13m, exp_samples: []}

  - name: a certificate alerts two hours into its last 30 days, unless it was renewed
    interval: 1m
    input_series:
      # Time starts at 0, and 2595600 s is 30 days and one hour.
      - {series: 'blocknat_certificate_expiry_timestamp_seconds{role="agent", node="stale"}', values: 2595600+0x240}
      - series: 'blocknat_certificate_expiry_timestamp_seconds{role="agent", node="renewed"}'
        values: 2595600+0x120 31536000+0x120
    alert_rule_test:
      - {alertname: BlocknatCertificateExpiring, eval_time: 170m, exp_alerts: []}
      - alertname: BlocknatCertificateExpiring
        eval_time: 190m
        exp_alerts:
          - exp_labels: {severity: warning, role: agent, node: stale}
            exp_annotations: {summary: The certificate of agent stale expires within 30 days.}

  - name: refusals at a VM's limit and at a host's limit alert
    interval: 1m
    input_series:
      - {series: 'blocknat_cluster_has_leader', values: 1+0x20}
      - {series: 'blocknat_border_condition{condition="healthy"}', values: 1+0x20}
      - {series: 'blocknat_gateway_refusals_total{gateway="shop", reason="vm_port_limit"}', values: 0+5x20}
      - {series: 'blocknat_agent_refusals_total{reason="flow_table_full"}', values: 0+5x20}
    promql_expr_test:
      - expr: *all_alerts
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="BlocknatVmLimitReached"}', value: 1}
          - {labels: '{alertname="BlocknatHostRefusingConnections"}', value: 1}

  - name: a busy host whose packets leave the fast path alerts, and a quiet one does not
    interval: 1m
    input_series:
      - {series: 'blocknat_fast_path_packets_total{instance="slow"}', values: 0+300000x20}
      - {series: 'blocknat_fast_path_slow_packets_total{instance="slow",reason="no_route"}', values: 0+100000x20}
      - {series: 'blocknat_fast_path_slow_packets_total{instance="slow",reason="no_flow"}', values: 0+100x20}
      - {series: 'blocknat_fast_path_packets_total{instance="quiet"}', values: 0+30x20}
      - {series: 'blocknat_fast_path_slow_packets_total{instance="quiet",reason="packet_type"}', values: 0+60x20}
    promql_expr_test:
      - expr: count by (instance, reason) (ALERTS{alertname="BlocknatFastPathBypassed", alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{instance="slow",reason="no_route"}', value: 1}

  - name: a lasting inbound flood alerts, and a short one does not
    interval: 30s
    input_series:
      - {series: 'blocknat_cluster_has_leader', values: 1+0x20}
      - {series: 'blocknat_border_condition{condition="healthy"}', values: 1+0x20}
      - {series: 'blocknat_agent_flood_limits', values: 0+0x3 1 0+0x5 1+0x9}
    promql_expr_test:
      - {expr: *all_alerts, eval_time: 2m, exp_samples: []}
      - {expr: *all_alerts, eval_time: 8m, exp_samples: [{labels: '{alertname="BlocknatInboundFlood"}', value: 1}]}

  - name: a suspected outage beyond the router alerts while it lasts
    interval: 1m
    input_series:
      - {series: 'blocknat_cluster_has_leader', values: 1+0x20}
      - {series: 'blocknat_border_condition{condition="healthy"}', values: 1+0x20}
      - {series: 'blocknat_agent_uplink_outage_suspected', values: 0+0x3 1+0x5 0+0x9}
    promql_expr_test:
      - {expr: *all_alerts, eval_time: 8m, exp_samples: [{labels: '{alertname="BlocknatUplinkOutage"}', value: 1}]}
      - {expr: *all_alerts, eval_time: 12m, exp_samples: []}

  - name: an overloaded border alerts, and the hosts that apply its limit do not
    interval: 1m
    input_series:
      - {series: 'blocknat_cluster_has_leader', values: 1+0x20}
      - {series: 'blocknat_border_condition{condition="healthy"}', values: 1+0x20}
      - {series: 'blocknat_border_flow_rate_limit', values: 100+0x5 0+0x15}
      - {series: 'blocknat_agent_flow_rate_limit{cause="border"}', values: 100+0x20}
    promql_expr_test:
      - {expr: *all_alerts, eval_time: 3m, exp_samples: [{labels: '{alertname="BlocknatOverloaded"}', value: 1}]}
      - {expr: *all_alerts, eval_time: 9m, exp_samples: []}

  - name: outdated BIRD files and a small kernel table alert
    interval: 1m
    input_series:
      - {series: 'blocknat_cluster_has_leader', values: 1+0x20}
      - {series: 'blocknat_border_condition{condition="healthy"}', values: 1+0x20}
      - {series: 'blocknat_fast_path_excluded_addresses', values: 2+0x5 0+0x15}
      - {series: 'blocknat_cluster_condition{condition="BirdConfigOutdated"}', values: 1+0x20}
    promql_expr_test:
      - {expr: *all_alerts, eval_time: 3m, exp_samples: [{labels: '{alertname="BlocknatFastPathBlocksExceeded"}', value: 1}]}
      - {expr: *all_alerts, eval_time: 9m, exp_samples: [{labels: '{alertname="BlocknatBirdConfigOutdated"}', value: 1}]}

  - name: a history that would fill its capacity within 90 days alerts
    interval: 5m
    input_series:
      - {series: 'blocknat_history_start_timestamp_seconds{instance="short"}', values: -864000+0x100}
      - {series: 'blocknat_history_bytes{instance="short"}', values: 200+0x100}
      - {series: 'blocknat_history_capacity_bytes{instance="short"}', values: 1000+0x100}
      - {series: 'blocknat_history_start_timestamp_seconds{instance="long"}', values: -864000+0x100}
      - {series: 'blocknat_history_bytes{instance="long"}', values: 100+0x100}
      - {series: 'blocknat_history_capacity_bytes{instance="long"}', values: 1000+0x100}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BlocknatLeaseHistoryShort", alertstate="firing"})
        eval_time: 7h
        exp_samples:
          - {labels: '{instance="short"}', value: 1}
