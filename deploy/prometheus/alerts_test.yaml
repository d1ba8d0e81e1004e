# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a caller's events are all rejected between two scrapes, on a busy node
    interval: 1m
    input_series:
      - { series: 'up{job="velocity"}', values: "1x45" }
      - { series: 'velocity_rejected_total{kind="event", code="invalid_time"}', values: "_x15 1669+0x30" }
      - { series: 'velocity_rejected_total{kind="read", code="unknown_field"}', values: "0+5x45" }
    promql_expr_test:
      - expr: count by (alertname, code) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples: [{ labels: '{alertname="VelocityRejectedEvents", code="invalid_time"}', value: 1 }]
      - { expr: ALERTS, eval_time: 40m, exp_samples: [] }
  - name: a caller's events go on being rejected
    interval: 1m
    input_series:
      - { series: 'up{job="velocity"}', values: "1x45" }
      - { series: 'velocity_rejected_total{kind="event", code="unknown_field"}', values: "0+1x45" }
      - { series: velocity_client_rejected_total, values: "0+1x45" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{ labels: '{alertname="VelocityRejectedEvents"}', value: 2 }]
  - name: Go clients' calls are first flagged, and later not stored
    interval: 1m
    input_series:
      - { series: 'up{job="velocity"}', values: "1x45" }
      - { series: velocity_client_calls_total, values: "0+10000x45" }
      - { series: velocity_client_flagged_total, values: "0+1x10 100+100x10 1100+0x25" }
      - { series: velocity_client_unstored_total, values: "0+0x30 100+100x15" }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{ labels: '{alertname="VelocityClientsFlagged"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{ labels: '{alertname="VelocityClientsNotStoring"}', value: 1 }]
  - name: one log is held for a moment, and another for good
    interval: 1m
    input_series:
      - { series: 'up{job="velocity"}', values: "1x45" }
      - { series: 'velocity_log_overdue_seconds{shard="0", owner="copy"}', values: "9000x3 stale" }
      - { series: 'velocity_log_overdue_seconds{shard="1", owner="carrying"}', values: "3700+60x45" }
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{ labels: '{alertname="VelocityLogNotExpiring", shard="1"}', value: 1 }]
  - name: a standby stops following, beside an active cluster
    interval: 1m
    input_series:
      - { series: 'up{job="velocity"}', values: "1x45" }
      - { series: 'velocity_standby{instance="a"}', values: "0+0x30" }
      - { series: 'velocity_standby_as_of_timestamp_seconds{instance="a"}', values: "0+0x30" }
      - { series: 'velocity_standby{instance="b"}', values: "1+0x30" }
      - { series: 'velocity_standby_as_of_timestamp_seconds{instance="b"}', values: "0+60x15 900+0x14" }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 15m, exp_samples: [] }
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{alertname="VelocityStandbyBehind", instance="b"}', value: 1 }]
