# Prometheus alerting rules for one dfamin cluster. The durations assume one job a night, with a deadline of
# six hours.
groups:
  - name: dfamin
    rules:
      - alert: DfaminNoQuorum
        expr: absent(dfamin_connected == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node reports a quorum, so jobs are stalled. Run `dfamin cluster status`.
      - alert: DfaminJobUnreadable
        expr: max(dfamin_unreadable_jobs) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The input or result of a job cannot be read. `dfamin cluster status` names it.
      - alert: DfaminJobFailed
        expr: time() - max(dfamin_last_failure_timestamp_seconds > 0) < 12 * 3600
        labels: {severity: critical}
        annotations:
          summary: A job has failed in the last 12 hours. Find it with `dfamin jobs`.
      - alert: DfaminJobWithoutProgress
        expr: time() - max by (name) (dfamin_job_last_progress_timestamp_seconds) > 10 * 60
        # A job that resumes after waiting in the queue needs a moment for its next commit.
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Job {{ $labels.name }} has made no progress for 15 minutes.
      - alert: DfaminJobLate
        expr: max by (name) (dfamin_job_age_seconds) > 4 * 3600
        labels: {severity: critical}
        annotations:
          summary: Job {{ $labels.name }} is unfinished four hours after its upload began.
      - alert: DfaminNoRecentSuccess
        # The maximum over time serves a cluster that is rebuilt each night. A new one gets 26 hours.
        expr: >-
          time() - max(max_over_time(dfamin_last_success_timestamp_seconds[2d])) > 26 * 3600
          and count(last_over_time(dfamin_connected[2d] offset 26h))
        labels: {severity: critical}
        annotations:
          summary: No job has completed for 26 hours.
      - alert: DfaminNodesDown
        expr: max(dfamin_down_nodes) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Nodes that are down: {{ $value }}."
      - alert: DfaminNotRedundant
        expr: dfamin_fully_redundant == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} has not reported full redundancy for over an hour.
