# Example Prometheus alert rules. They assume a scrape job named `jesper`. See docs/operations/monitoring.md.
groups:
  - name: jesper
    rules:
      - alert: JesperNodeDown
        expr: up{job="jesper"} == 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it before the pool replaces its replicas."
      - alert: JesperDiskFull
        expr: jesper_disk_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses writes. Free space, raise disk_limit_bytes or lower its weight."
      - alert: JesperShardForked
        expr: jesper_forked_shards > 0
        labels: { severity: critical }
        annotations:
          summary: "An owner signed two values with one counter. Run `jesper evidence list`."
      - alert: JesperShardDivergent
        expr: jesper_divergent_shards > 0
        labels: { severity: critical }
        annotations:
          summary: "At least two members of a shard lie. Run `jesper status` and keep all data directories."
      - alert: JesperValuesCorrupt
        expr: increase(jesper_repaired_values_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} fetched corrupt values again. Check its disk."
      - alert: JesperDataQuarantined
        expr: jesper_quarantined_bytes > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps quarantined data. Run `jesper status` and check its disk."
      - alert: JesperPeerFailsAudits
        expr: jesper_audit_failing_peers > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "A replica fails storage audits. Run `jesper status`."
      - alert: JesperNodeFailsAudits
        expr: increase(jesper_own_failed_audits_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} failed a storage audit. Check its log and its disk."
      - alert: JesperSlowNode
        expr: jesper_slow_nodes > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} stalls or waits for a slow replica. Run `jesper status`."
      - alert: JesperCatchUpStalled
        expr: jesper_catching_up_shards > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has been catching up for an hour. Run `jesper status`."
      - alert: JesperSavesSlow
        expr: histogram_quantile(0.99, rate(jesper_save_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of saves on {{ $labels.instance }} is above 250 ms."
      - alert: JesperCoreSaturated
        expr: rate(jesper_core_busy_seconds_total[5m]) > 0.7
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The event loop of {{ $labels.instance }} is nearly saturated. Add a node to the lab."
      - alert: JesperDiskAlmostFull
        expr: jesper_disk_free_bytes < 0.1 * (jesper_disk_bytes + jesper_disk_free_bytes)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under 10% of its space left. Free space, raise disk_limit_bytes or add a node."

  # These need `jesper status --serve` among the scrape targets.
  - name: jesper-pool
    rules:
      - alert: JesperSurveyFails
        expr: jesper_survey_succeeded == 0 or time() - jesper_survey_timestamp_seconds > 600
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "`jesper status` cannot check the pool. Start the lab's nodes, or check the route to them."
      - alert: JesperNoQuorum
        expr: jesper_problems{kind="no_quorum", scope="own_lab"} > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} of the lab's shards refuse requests. `jesper status` names the missing nodes."
      - alert: JesperPossibleLoss
        expr: jesper_problems{kind="possible_loss", scope="own_lab"} > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} of the lab's ranges may have lost saved writes. Run `jesper status`."
      - alert: JesperOwnShardForked
        expr: jesper_problems{kind="forked_shard", scope="own_lab"} > 0
        labels: { severity: critical }
        annotations:
          summary: "A node of this lab signed two values with one counter. Run `jesper evidence list`."
      - alert: JesperCopiesMissing
        expr: jesper_problems{kind="missing_copies", scope="own_lab"} > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} of the lab's shards have fewer than five copies. Run `jesper status`."
      - alert: JesperQuotaAlmostUsed
        expr: jesper_quota_used_bytes > 0.9 * jesper_quota_limit_bytes
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Lab {{ $labels.lab }} has used over 90% of its quota. Purge data or earn the next tier."
      - alert: JesperVersionsDiffer
        expr: count(count by (version) (jesper_lab_version)) > 1
        for: 7d
        labels: { severity: warning }
        annotations:
          summary: "The pool has run {{ $value }} versions for a week. `jesper status` lists them."
