# Alert rules for a Velocity cluster. They expect the scrape job to be named velocity.
groups:
  - name: velocity-answers
    rules:
      - alert: VelocityClusterDown
        # The other pages read the nodes' own metrics, and so end when the last node does.
        expr: absent(up{job="velocity"} == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No node answers Prometheus
          action: >-
            Start the nodes with their disks. If they are running, check the network, and the token and certificate that Prometheus uses.
      - alert: VelocityShardsUnavailable
        expr: velocity_shards_without_majority > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} sees no serving majority for {{ $value }} shards"
          action: >-
            Their keys are stale or unavailable, and their events aren't acknowledged. `velocity status` says what each shard
            waits for. Bring those nodes back with their disks. Use `velocity accept-risk` only if they are gone for good.
      - alert: VelocityFlaggedAnswers
        expr: >-
          sum(rate(velocity_values_total{status!="ok", reason!~"invalid_field|missing_field|invalid_window|overflow|backfilling|erasing|correcting"}[2m]))
          / sum(rate(velocity_values_total[2m])) > 0.001
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of values are stale or unavailable"
          action: >-
            Graph the values by reason. For timeout or overloaded, look at sync time, CPU and callers' timeout_ms.
            For no_majority or catching_up, run `velocity status`. For clock_skew or disk, see those alerts.
      - alert: VelocityNotStoring
        expr: >-
          sum(rate(velocity_request_duration_seconds_count{outcome=~"unknown|refused"}[5m]))
          / sum(rate(velocity_request_duration_seconds_count[5m])) > 0.001
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of HTTP and gRPC requests were events that weren't acknowledged"
          action: >-
            Counts lack these events unless their callers send them again.
            Run `velocity status`. If the cluster is well, look at sync time, CPU and callers' timeout_ms.
      - alert: VelocityClientsFlagged
        expr: sum(rate(velocity_client_flagged_total[2m])) / sum(rate(velocity_client_calls_total[2m])) > 0.001
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the calls of Go clients and proxies have a stale or unavailable value"
          action: Run `velocity status`. If the cluster is well, look at the callers' timeouts, CPU, clocks and network.
      - alert: VelocityClientsNotStoring
        expr: sum(rate(velocity_client_unstored_total[5m])) / sum(rate(velocity_client_calls_total[5m])) > 0.001
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the calls of Go clients and proxies weren't acknowledged"
          action: >-
            Counts lack these events unless their callers send them again. A client that was cut off reports them once it is back.
            Run `velocity status`. If the cluster is well, look at the callers' timeouts, CPU, clocks and network.
      - alert: VelocityRejectedEvents
        # A code's series begins with its first rejections, which increase() doesn't count.
        expr: >-
          sum by (code) (
            (velocity_rejected_total{kind="event"} unless velocity_rejected_total offset 10m)
            or increase(velocity_rejected_total{kind="event"}[10m]) or increase(velocity_client_rejected_total[10m])
          ) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanize }} events were turned down as mistakes in 10 minutes"
          action: >-
            They count nowhere. The nodes' logs name the caller, and the caller gets the whole error.
            Fix the caller, or declare what it sends, and then send or import those events again.
      - alert: VelocitySlowRequests
        # Go clients report no times. The middle node's replicas stand for them, since a call waits for no slow minority.
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(velocity_request_duration_seconds_bucket[5m]))) > 0.01
          or quantile(0.5, histogram_quantile(0.99, rate(velocity_replica_reply_duration_seconds_bucket[5m])) > 0) > 0.01
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "p99 latency is {{ $value | humanizeDuration }}"
          action: >-
            A request waits for the faster two of three replicas, so look for two nodes with slow syncs or no idle CPU,
            or for one that is slow while another is down.
      - alert: VelocityInvalidFields
        expr: >-
          sum by (field) (rate(velocity_invalid_fields_total[10m]))
          / scalar(sum(rate(velocity_request_duration_seconds_count[10m]))) > 0.01
          or sum(rate(velocity_client_invalid_fields_total[10m])) / sum(rate(velocity_client_calls_total[10m])) > 0.01
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests have a bad {{ or $labels.field `value` }}"
          action: >-
            These events are stored without the field, so its features miss them. Read the warnings in the replies:
            a caller has changed its format, or someone is trying to escape counting.
      - alert: VelocityUncountedEvents
        expr: >-
          sum(rate(velocity_uncounted_events_total{cause="missing_field"}[10m])) > 0.1
          or sum(rate(velocity_client_uncounted_total[10m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanize }} events a second lack the fields that their features need"
          action: >-
            These events are stored and count nowhere. The warnings in the replies name the field.
            A caller that adds an outcome must send its event's keys again too.
      - alert: VelocityAuditDifferences
        expr: velocity_audit_differences > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} buckets of shard {{ $labels.shard }} on {{ $labels.instance }} differ from the log"
          action: >-
            Keep the output of `velocity audit --json` and a copy of the node's data folder, and report it as a bug. If only this
            node differs, stop it, empty its data folder and start it: it rebuilds from the others. Then audit again.
      - alert: VelocityReplicaDiffered
        expr: increase(velocity_digest_differences_total[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: "A replica on {{ $labels.instance }} held other buckets than its peers"
          action: >-
            It may have given wrong counts. It stops answering and repairs itself, which velocity_digest_repairs_total and its
            log show. Check the machine's memory and disk, and report it as a bug. If it goes on differing, empty its data folder.
      - alert: VelocityErasureUnfinished
        expr: velocity_erasures_on_disk > 0 and resets(velocity_erasures_on_disk[1h]) == 0
        for: 24h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has had erased identifiers on its disk for a day, and has ended no sweep"
          action: >-
            Run `velocity erase` and `velocity status`. A replica cleans its files only while it serves, and gives way to requests.

  - name: velocity-redundancy
    rules:
      - alert: VelocityNodeDown
        expr: up{job="velocity"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} doesn't answer"
          action: Read the end of its log, and start it with its usual arguments. It recovers by itself, even from an empty folder.
      - alert: VelocityNoSpareReplica
        expr: max(velocity_shards_without_spare) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: At least {{ $value }} shards would stop if one more node failed
          action: Restart nothing else. `velocity status` names the node that is down or catching up; bring it back or replace it.
      - alert: VelocityNodeNotReady
        expr: velocity_ready == 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} hasn't caught up"
          action: >-
            A node that rebuilds a long history takes this long, and its disk use grows meanwhile.
            If that stands still, `velocity status` says what it waits for.

  - name: velocity-background
    rules:
      - alert: VelocityStreamLag
        expr: velocity_stream_lag_seconds > 30
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The stream on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          action: >-
            Counts are still exact. The lag costs memory, and the node refuses writes once that has run out. The stream gives way
            to requests, so add cores or disk bandwidth. Raise this threshold if you have raised --recompute-every.
      - alert: VelocityRecomputeLag
        expr: velocity_recompute_lag_seconds > 600
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds events from {{ $value | humanizeDuration }} ago that no recompute covers"
          action: >-
            Run `velocity recompute` and read its errors. If it works, the node lacks spare CPU or disk bandwidth.
            Raise this threshold if you have raised --recompute-every.
      - alert: VelocityLogNotExpiring
        expr: max without (owner) (velocity_log_overdue_seconds) > 3600
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps the log of shard {{ $labels.shard }} {{ $value | humanizeDuration }} too long"
          action: >-
            Counts are still exact, but the disk fills. `velocity status` names the work that still needs the old events, and its last error.
            If there is none, the node lacks spare CPU or disk bandwidth.

  - name: velocity-machines
    rules:
      - alert: VelocityDiskFailing
        expr: velocity_wal_failed > 0 or increase(velocity_sync_failures_total[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} can't write to its disk"
          action: It acknowledges nothing meanwhile. Free space, or replace the disk and restart the node; an empty folder will do.
      - alert: VelocityDiskFilling
        expr: velocity_disk_free_bytes < 0.2 * velocity_disk_used_bytes
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left"
          action: Grow the disk. More nodes slow its filling. Logs are kept for the longest window and the id memory. Never delete files by hand.
      - alert: VelocitySlowSyncs
        expr: histogram_quantile(0.99, rate(velocity_sync_duration_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99"
          action: One slow node costs no latency until a second joins it. Look for another user of the disk, or a cap on its operations.
      - alert: VelocityStandbyBehind
        expr: time() - velocity_standby_as_of_timestamp_seconds > 60 and velocity_standby == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The standby of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          action: See that the active cluster's `velocity backup` and this one's `velocity restore` run. If that cluster is lost, promote this one.
      - alert: VelocityClockSkew
        expr: velocity_clock_skew_seconds > 0.5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A peer's clock is {{ $value | humanizeDuration }} from that of {{ $labels.instance }}"
          action: Compare the nodes' clocks and fix time synchronisation. A node that is too far from the majority stops storing.
      - alert: VelocityMemoryNearBound
        expr: process_resident_memory_bytes{job="velocity"} > 0.95 * velocity_memory_bound_bytes
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is at its memory bound"
          action: It spends CPU on collecting garbage, and may refuse events. Check the two lags, then raise --memory.
      - alert: VelocityCertificateExpiring
        expr: velocity_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or an authority above it, ends in {{ $value | humanizeDuration }}"
          action: Run `velocity certs` again on the same folder, and copy each node's two files over. No restart is needed.
