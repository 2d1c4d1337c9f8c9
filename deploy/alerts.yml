# Prometheus alert rules. docs/monitoring.md has the scrape configuration, and each `runbook` is in docs/runbooks.md.
groups:
  - name: rowan-cluster
    rules:
      - alert: RowanMonitoringMissing
        expr: absent(rowan_cluster_catalog_reachable)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape `rowan dashboard`, so no cluster alert can fire.
          runbook: docs/monitoring.md#prometheus
      - alert: RowanCatalogUnavailable
        expr: rowan_cluster_catalog_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The catalog has no quorum, so hosts cannot resolve the current release.
          runbook: docs/runbooks.md#a-cell-has-no-quorum
      - alert: RowanShardWithoutLeader
        expr: rowan_cluster_group_has_leader == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no leader, so its volumes are unavailable."
          runbook: docs/runbooks.md#a-cell-has-no-quorum
      - alert: RowanNodeDown
        expr: rowan_cluster_node_up == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down."
          runbook: docs/runbooks.md#a-node-is-down
      - alert: RowanRedundancyNotRestored
        expr: rowan_cluster_degraded_placement_groups > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} placement groups still have a store that is down."
          runbook: docs/runbooks.md#a-store-is-lost
      - alert: RowanCapacityLow
        expr: rowan_cluster_findings{kind="stores_full"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The stores are at least 80% full.
          runbook: docs/runbooks.md#the-stores-are-full
      - alert: RowanCapacityCritical
        expr: rowan_cluster_used_bytes / rowan_cluster_capacity_bytes > 0.92
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The stores are {{ $value | humanizePercentage }} full; writes will fail with ENOSPC."
          runbook: docs/runbooks.md#the-stores-are-full
      - alert: RowanReleaseStalled
        expr: rowan_channel_staging_seconds > 3600
        labels: {severity: warning}
        annotations:
          summary: "A release of {{ $labels.channel }} has been staging for {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#a-release-does-not-finish
      - alert: RowanSitesBehind
        expr: rowan_channel_late_sites > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sites have not staged the current release of {{ $labels.channel }}."
          runbook: docs/runbooks.md#a-release-does-not-finish
      - alert: RowanMirrorLagging
        expr: rowan_cluster_findings{kind="mirror_behind"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A mirror is behind its source; `rowan status` names it.
          runbook: docs/backup.md#a-mirror-is-behind
      - alert: RowanPublishBlocked
        expr: rowan_cluster_findings{kind="publish_blocked"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: An unfinished file would block the next publish; `rowan status` names it.
          runbook: docs/releases.md#unfinished-files
      - alert: RowanScheduleOverdue
        expr: rowan_cluster_findings{kind="schedule_overdue"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A scheduled snapshot is missing; `rowan status` names the volume.
          runbook: docs/monitoring.md#notices
      - alert: RowanVolumeAtQuota
        expr: rowan_cluster_findings{kind="volume_at_quota"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A volume uses at least 95% of its quota; `rowan status` names it.
          runbook: docs/quotas.md
      - alert: RowanNeedsAttention
        expr: rowan_cluster_problems > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "`rowan status` lists {{ $value }} problems."
          runbook: docs/runbooks.md
  - name: rowan-nodes
    rules:
      - alert: RowanNodeNotReady
        expr: rowan_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} runs but is not ready; http://{{ $labels.instance }}/ready says why."
          runbook: docs/runbooks.md
      - alert: RowanCorruptObjects
        expr: increase(rowan_store_corrupt_objects_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has found damaged data on its disk."
          runbook: docs/runbooks.md#data-is-damaged
      - alert: RowanCompactionBehind
        expr: rowan_shard_compaction_behind > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Compaction on {{ $labels.node }} cannot keep up with the overwrites, so writes are slowed."
          runbook: docs/runbooks.md#the-stores-are-full
      - alert: RowanRequestsFailing
        expr: |
          rate(rowan_request_failures_total[5m])
            / sum without (operation) (rate(rowan_request_duration_seconds_count[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} fails {{ $value | humanizePercentage }} of its requests."
          runbook: docs/runbooks.md#requests-are-slow
      - alert: RowanRequestsSlow
        expr: histogram_quantile(0.99, rate(rowan_request_duration_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.operation }} at {{ $labels.node }} is {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#requests-are-slow
      - alert: RowanCertificateExpiring
        expr: rowan_certificate_expiry_time_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/security.md#renewal-and-revocation
