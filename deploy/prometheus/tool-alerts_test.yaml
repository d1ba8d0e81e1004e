# Run with: promtool test rules tool-alerts_test.yaml
rule_files: [tool-alerts.yaml]
tests:
  - name: a consumer that keeps up, but sets records aside
    interval: 1m
    input_series:
      - { series: 'velocity_consume_records_total{instance="c1",outcome="recorded"}', values: 0+1000x10 }
      - { series: 'velocity_consume_records_total{instance="c1",outcome="set_aside"}', values: 0+5x10 }
      - { series: 'velocity_consume_records_total{instance="c2",outcome="set_aside"}', values: 7x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="VelocityRecordsSetAside",instance="c1"}', value: 1 }
  - name: the consumer of a quiet topic is stuck, beside that of a busy one
    interval: 1m
    input_series:
      - { series: 'velocity_consume_records_total{instance="c1",outcome="recorded"}', values: 0+60000x15 }
      - { series: 'velocity_consume_lag_records{instance="c1",topic="outcomes",partition="0"}', values: 900x15 }
      - { series: 'velocity_consume_records_total{instance="c2",outcome="recorded"}', values: 7x15 }
      - { series: 'velocity_consume_lag_records{instance="c2",topic="chargebacks",partition="0"}', values: 0+10x15 }
    promql_expr_test:
      - expr: count by (alertname, topic) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="VelocityConsumerBehind",topic="chargebacks"}', value: 1 }
