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
