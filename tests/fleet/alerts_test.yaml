# For `promtool test rules`. Each alert fires for its trouble, and not for the healthy series beside it.
rule_files: [../../examples/deploy/alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'oarlock_replicas_wanted{session="a"}', values: 2x4 stale}
      - {series: 'oarlock_replicas_serving{session="a"}', values: 2x4 stale}
      - {series: 'oarlock_replicas_wanted{session="well"}', values: 2x60}
      - {series: 'oarlock_replicas_serving{session="well"}', values: 1x60}
    alert_rule_test:
      - {alertname: OarlockNotServing, eval_time: 6m}
      - alertname: OarlockNotServing
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: critical, session: a}
            exp_annotations: {summary: 'No replica of "a" is serving.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_replicas_wanted{session="a"}', values: 3x10}
      - {series: 'oarlock_replicas_serving{session="a"}', values: 2x10}
      - {series: 'oarlock_replicas_wanted{session="well"}', values: 3x10}
      - {series: 'oarlock_replicas_serving{session="well"}', values: 3x7 2 2 2}
    alert_rule_test:
      - {alertname: OarlockReplicasMissing, eval_time: 4m}
      - alertname: OarlockReplicasMissing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, session: a}
            exp_annotations: {summary: '"a" lacks 1 of its replicas.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_last_ending_timestamp_seconds{session="a", cause="WorkerLost"}', values: _ _ 100x20}
      - {series: 'oarlock_last_ending_timestamp_seconds{session="a", cause="SessionClosed"}', values: _ _ 100x20}
    alert_rule_test:
      - {alertname: OarlockSessionFailed, eval_time: 1m}
      - {alertname: OarlockSessionFailed, eval_time: 12m}
      - alertname: OarlockSessionFailed
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, session: a, cause: WorkerLost}
            exp_annotations: {summary: '"a" ended with WorkerLost: see `oarlock status`.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_switches_total{session="a", reason="ended"}', values: 0+1x10}
      - {series: 'oarlock_switches_total{session="well", reason="replaced"}', values: 0+1x10}
    alert_rule_test:
      - {alertname: OarlockKeepsSwitching, eval_time: 3m}
      - alertname: OarlockKeepsSwitching
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, session: a}
            exp_annotations: {summary: '"a" has left over 5 faulty sessions in half an hour.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_slots{instance="h1"}', values: 4x40}
      - {series: 'oarlock_switches_total{instance="h1", session="a", reason="ended"}', values: _x35 3x5}
      - {series: 'oarlock_slots{instance="h2"}', values: 4x40}
      - {series: 'oarlock_switches_total{instance="h2", session="a", reason="ended"}', values: _x35 3x5}
      - {series: 'oarlock_switches_total{instance="newly scraped", session="well", reason="ended"}', values: _x35 9x5}
    alert_rule_test:
      - alertname: OarlockKeepsSwitching
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, session: a}
            exp_annotations: {summary: '"a" has left over 5 faulty sessions in half an hour.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_backlog_oldest_seconds{session="a", stream="0"}', values: 20x5}
      - {series: 'oarlock_backlog_commands{session="a", stream="0"}', values: 400x5}
      - {series: 'oarlock_backlog_oldest_seconds{session="a", stream="1"}', values: 0+60x5}
      - {series: 'oarlock_backlog_commands{session="a", stream="1"}', values: 1x5}
    alert_rule_test:
      - {alertname: OarlockBacklogIsOld, eval_time: 0m}
      - alertname: OarlockBacklogIsOld
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, session: a, stream: '0'}
            exp_annotations: {summary: 'Stream 0 of "a" is over 5 s behind.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_command_seconds_bucket{session="a", stream="0", le="1.0"}', values: 0+950x15}
      - {series: 'oarlock_command_seconds_bucket{session="a", stream="0", le="2.5"}', values: 0+1000x15}
      - {series: 'oarlock_command_seconds_bucket{session="a", stream="0", le="+Inf"}', values: 0+1000x15}
      - {series: 'oarlock_command_seconds_bucket{session="well", stream="0", le="1.0"}', values: 0+999x15}
      - {series: 'oarlock_command_seconds_bucket{session="well", stream="0", le="2.5"}', values: 0+1000x15}
      - {series: 'oarlock_command_seconds_bucket{session="well", stream="0", le="+Inf"}', values: 0+1000x15}
    alert_rule_test:
      - {alertname: OarlockCommandsAreSlow, eval_time: 5m}
      - alertname: OarlockCommandsAreSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, session: a, stream: '0'}
            exp_annotations: {summary: 'Stream 0 of "a" has a p99 of over 1 s.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_withdrawals_total{session="a", reason="expired"}', values: 0+50x15}
      - {series: 'oarlock_withdrawals_total{session="well", reason="cancelled"}', values: 0+50x15}
      - {series: 'oarlock_command_seconds_count{session="a"}', values: 0+1000x15}
      - {series: 'oarlock_command_seconds_count{session="well"}', values: 0+1000x15}
    alert_rule_test:
      - {alertname: OarlockCommandsExpire, eval_time: 5m}
      - alertname: OarlockCommandsExpire
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, session: a}
            exp_annotations: {summary: 'Over 1% of the commands of "a" miss their deadlines.'}
  - interval: 1m
    input_series:
      - {series: 'up{job="oarlock", instance="h1"}', values: 1 0x5}
      - {series: 'up{job="oarlock", instance="h2"}', values: 1x6}
    alert_rule_test:
      - {alertname: OarlockAgentDown, eval_time: 2m}
      - alertname: OarlockAgentDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: oarlock, instance: h1}
            exp_annotations: {summary: 'The agent on h1 does not answer, or cannot start workers.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_link_round_trip_seconds{instance="h1", peer="h2"}', values: 0.2x11}
      - {series: 'oarlock_link_round_trip_seconds{instance="h1", peer="h3"}', values: 0.001x11}
      - {series: 'oarlock_link_loss_ratio{instance="h1", peer="h3"}', values: 0 1 0x9}
      - {series: 'oarlock_link_loss_ratio{instance="h1", peer="h4"}', values: 0.1 0 0 0.1 stale 0 0.1 0 0 0.1 0 0}
    alert_rule_test:
      - {alertname: OarlockLinkIsSlow, eval_time: 6m}
      - alertname: OarlockLinkIsSlow
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h1, peer: h2}
            exp_annotations: {summary: 'The link from h1 to h2 is slow, or loses packets.'}
          - exp_labels: {severity: warning, instance: h1, peer: h4}
            exp_annotations: {summary: 'The link from h1 to h4 is slow, or loses packets.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_saved_values_short{instance="h1"}', values: 0 3x4}
      - {series: 'oarlock_saved_values_short{instance="h2"}', values: 0 9 0 0 9}
      - {series: 'oarlock_saved_bytes{instance="h1"}', values: 0x5}
      - {series: 'oarlock_saved_capacity_bytes{instance="h1"}', values: 0x5}
      - {series: 'oarlock_saved_bytes{instance="h2"}', values: 95x5}
      - {series: 'oarlock_saved_capacity_bytes{instance="h2"}', values: 100x5}
    alert_rule_test:
      - alertname: OarlockSavedValuesLackCopies
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h1}
            exp_annotations: {summary: 'Saved values on h1 lack a copy. oarlock status says why.'}
      - alertname: OarlockSavedValuesNearQuota
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, instance: h2}
            exp_annotations: {summary: 'Saved values take over 90% of their quota on h2.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_command_failures_total{session="a"}', values: 0+5x20}
      - {series: 'oarlock_command_seconds_count{session="a"}', values: 0+100x20}
      - {series: 'oarlock_command_failures_total{session="well"}', values: 0+5x20}
      - {series: 'oarlock_command_seconds_count{session="well"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: OarlockCommandsFail, eval_time: 5m}
      - alertname: OarlockCommandsFail
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, session: a}
            exp_annotations: {summary: 'Over 1% of the commands of "a" raise.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_requests_waiting{session="a"}', values: 0 0 3 3 3}
      - {series: 'oarlock_requests_waiting{session="well"}', values: 0 3 0 0 3}
    alert_rule_test:
      - {alertname: OarlockRequestsWait, eval_time: 2m}
      - alertname: OarlockRequestsWait
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, session: a}
            exp_annotations: {summary: '3 requests wait for a replica of "a".'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_standbys_wanted{session="a"}', values: 2x15}
      - {series: 'oarlock_standbys_ready{session="a"}', values: 1x15}
      - {series: 'oarlock_standbys_wanted{session="well"}', values: 2x15}
      - {series: 'oarlock_standbys_ready{session="well"}', values: 2x9 1x5}
    alert_rule_test:
      - {alertname: OarlockStandbysMissing, eval_time: 9m}
      - alertname: OarlockStandbysMissing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, session: a}
            exp_annotations: {summary: '"a" lacks 1 of its standbys.'}
  - interval: 1m
    input_series:
      - {series: 'oarlock_update_blocked_seconds{session="a"}', values: 0 0 45 0 0}
      - {series: 'oarlock_update_blocked_seconds{session="well"}', values: 0 0 5 0 0}
    alert_rule_test:
      - {alertname: OarlockUpdateIsBlocked, eval_time: 1m}
      - alertname: OarlockUpdateIsBlocked
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, session: a}
            exp_annotations: {summary: 'Requests have held up an update of "a" for over 30 s.'}
