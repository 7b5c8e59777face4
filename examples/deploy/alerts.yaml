# Prometheus's alert rules for Oarlock. List this file under `rule_files`, and name the agents' job `oarlock`.
# The limits on latency and backlog suit steps of tens of milliseconds: change them to suit yours.
groups:
  - name: oarlock-serving
    rules:
      # A dead controller reports nothing, so this also fires for a service that was stopped on purpose.
      - alert: OarlockNotServing
        expr: >-
          max by (session) (max_over_time(oarlock_replicas_wanted[6h]))
          unless max by (session) (oarlock_replicas_serving) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'No replica of {{ $labels.session | printf "%q" }} is serving.'
      - alert: OarlockReplicasMissing
        expr: max by (session) (oarlock_replicas_wanted - oarlock_replicas_serving) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.session | printf "%q" }} lacks {{ $value }} of its replicas.'
      # Unlike an increase in the counter, this sees a session that began and ended between two scrapes.
      - alert: OarlockSessionFailed
        expr: >-
          time() - max by (session, cause) (
            max_over_time(oarlock_last_ending_timestamp_seconds{cause!="SessionClosed"}[10m])
          ) < 600
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.session | printf "%q" }} ended with {{ $labels.cause }}: see `oarlock status`.'
      - alert: OarlockKeepsSwitching
        # `increase` misses a switch that comes before a host's first scrape with that session.
        expr: >-
          sum by (session) (
            (
              max_over_time(oarlock_switches_total{reason=~"ended|silent|slow|ejected"}[30m])
              unless oarlock_switches_total offset 30m
              and on (instance) oarlock_slots offset 30m
            )
            or increase(oarlock_switches_total{reason=~"ended|silent|slow|ejected"}[30m])
          ) > 5
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.session | printf "%q" }} has left over 5 faulty sessions in half an hour.'
      - alert: OarlockBacklogIsOld
        expr: max by (session, stream) (oarlock_backlog_oldest_seconds and oarlock_backlog_commands > 1) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'Stream {{ $labels.stream }} of {{ $labels.session | printf "%q" }} is over 5 s behind.'
      - alert: OarlockCommandsAreSlow
        expr: histogram_quantile(0.99, sum by (session, stream, le) (rate(oarlock_command_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Stream {{ $labels.stream }} of {{ $labels.session | printf "%q" }} has a p99 of over 1 s.'
      - alert: OarlockCommandsExpire
        expr: >-
          sum by (session) (rate(oarlock_withdrawals_total{reason="expired"}[5m]))
          > 0.01 * sum by (session) (rate(oarlock_command_seconds_count[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Over 1% of the commands of {{ $labels.session | printf "%q" }} miss their deadlines.'
      - alert: OarlockCommandsFail
        expr: >-
          sum by (session) (rate(oarlock_command_failures_total[5m]))
          > 0.01 * sum by (session) (rate(oarlock_command_seconds_count[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Over 1% of the commands of {{ $labels.session | printf "%q" }} raise.'
      - alert: OarlockRequestsWait
        expr: max by (session) (oarlock_requests_waiting) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} requests wait for a replica of {{ $labels.session | printf "%q" }}.'
      - alert: OarlockStandbysMissing
        expr: max by (session) (oarlock_standbys_wanted - oarlock_standbys_ready) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.session | printf "%q" }} lacks {{ $value }} of its standbys.'
      - alert: OarlockUpdateIsBlocked
        expr: max by (session) (max_over_time(oarlock_update_blocked_seconds[5m])) > 30
        labels: {severity: warning}
        annotations:
          summary: 'Requests have held up an update of {{ $labels.session | printf "%q" }} for over 30 s.'
  - name: oarlock-hosts
    rules:
      - alert: OarlockAgentDown
        expr: up{job="oarlock"} == 0 or oarlock_healthy == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'The agent on {{ $labels.instance }} does not answer, or cannot start workers.'
      # TCP's round trip includes delayed acknowledgements, so a healthy link can show tens of milliseconds.
      # A sample covers one second, in which even a bad link may lose nothing.
      - alert: OarlockLinkIsSlow
        expr: >-
          max by (instance, peer) (
            avg_over_time(oarlock_link_round_trip_seconds[5m]) > 0.1
            or avg_over_time(oarlock_link_loss_ratio[5m]) > 0.01
          )
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The link from {{ $labels.instance }} to {{ $labels.peer }} is slow, or loses packets.'
      - alert: OarlockSavedValuesLackCopies
        expr: oarlock_saved_values_short > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Saved values on {{ $labels.instance }} lack a copy. oarlock status says why.'
      - alert: OarlockSavedValuesNearQuota
        expr: oarlock_saved_bytes > 0.9 * oarlock_saved_capacity_bytes
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Saved values take over 90% of their quota on {{ $labels.instance }}.'
