# Alerts for `velocity backup --follow`, `velocity restore --follow` and `velocity consume`. Scrape their --metrics-listen as the job velocity-tools.
groups:
  - name: velocity-tools
    rules:
      - alert: VelocityToolDown
        expr: up{job="velocity-tools"} == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The backup, restore or consumer on {{ $labels.instance }} is down"
          action: The end of its log says why it exited. Started again, it goes on where it was.
      - alert: VelocityBackupBehind
        expr: time() - velocity_backup_as_of_timestamp_seconds > 60
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The backup on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          action: >-
            Events since then would be lost with the cluster. The command's log says whether the store or a shard is failing.
            A first backup is behind until it has read every log.
      - alert: VelocityRestoreBehind
        expr: time() - velocity_restore_as_of_timestamp_seconds > 60
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The restore on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          action: The other region's backup has stopped, or this command's log says what fails. A first restore is behind until it has ended.
      - alert: VelocityConsumerBehind
        # Only a topic's own consumers count towards its pace.
        expr: >-
          sum by (topic) (max by (topic, partition) (velocity_consume_lag_records)) > 60 * sum by (topic) (
            group by (instance, topic) (velocity_consume_lag_records)
            * on (instance) group_left sum by (instance) (rate(velocity_consume_records_total[5m]))
          )
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanize }} records of {{ $labels.topic }} wait, which is over a minute's worth"
          action: >-
            Values lack these events, and aren't flagged. The consumer's log says if the cluster refuses them. If not, add consumers.
      - alert: VelocityConsumerCutOff
        expr: velocity_consume_retries_total unless on (instance) velocity_consume_lag_records
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The consumer on {{ $labels.instance }} is waiting for Kafka or the cluster, and doesn't know its lag"
          action: Values may lack events, and aren't flagged. The consumer's log says what it waits for.
      - alert: VelocityRecordsIncomplete
        expr: >-
          sum by (instance) (rate(velocity_consume_records_total{outcome="incomplete"}[10m]))
          / sum by (instance) (rate(velocity_consume_records_total[10m])) > 0.01
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the records on {{ $labels.instance }} have a bad or missing field"
          action: These events are stored without the field, so its features miss them. Find the producer that has changed its format.
      - alert: VelocityRecordsSetAside
        expr: increase(velocity_consume_records_total{outcome="set_aside"}[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The consumer on {{ $labels.instance }} has set {{ $value | humanize }} records aside"
          action: Values lack these events, and aren't flagged. Each dead letter's header velocity-error says why. Mend that, and consume the dead letters.
