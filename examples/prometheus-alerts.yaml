# Alerting rules for Prometheus. They assume one scrape job named insitu, whose targets carry a
# label "group": the node's site, or "coordinators".
groups:
  - name: insitu
    rules:
      # It needs proof that detection runs, so it also fires if no coordinator can be scraped.
      - alert: InsituDetectionStopped
        expr: (sum(insitu_detection_share) or vector(0)) < 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the keys are being judged. 'insitu status' says why."

      - alert: InsituNobodyJudges
        expr: sum(insitu_coordinator_active) == 0 or absent(insitu_coordinator_active)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No team of coordinators is active, so no alerts are raised. Sites go on saving.

      # A new standby takes about a minute to copy, so planned work does not fire this.
      - alert: InsituNoWarmStandby
        expr: max(insitu_standby_wanted) == 1 and max(insitu_standby_warm) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No standby is warm, so a coordinator's failure would make alerts late. 'insitu standby' says why.

      - alert: InsituRuleLags
        expr: max by (rule) (insitu_rule_lag_seconds) > 2
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Verdicts of {{ $labels.rule }} have waited {{ $value }} s. 'insitu status' says why."

      # The histogram errs high by up to one beat, so an alert above 2.5 s was surely late.
      - alert: InsituAlertsAreLate
        expr: |
          sum(rate(insitu_alert_latency_seconds_bucket{le="2.5"}[10m]))
            / sum(rate(insitu_alert_latency_seconds_count[10m])) < 0.99
        labels: {severity: warning}
        annotations:
          summary: More than one alert in a hundred took over 2 s.

      - alert: InsituSiteLags
        expr: max by (site) (insitu_site_lag_seconds) > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The reports of {{ $labels.site }} are {{ $value }} s behind."

      - alert: InsituConnectorLags
        expr: max by (group, connector) (insitu_connector_lag_seconds) > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.connector }} of {{ $labels.group }} is {{ $value }} s behind."

      - alert: InsituDeadLetters
        expr: sum by (group, connector) (increase(insitu_connector_dead_letters_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.connector }} of {{ $labels.group }} refuses records, which no rule sees. Its dead letters say why."

      - alert: InsituSiteUnreachable
        expr: max(insitu_unreachable_sites) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sites can't be heard, and rules are pending. 'insitu status' names them."

      - alert: InsituSiteAboutToLeaveAGap
        expr: max(insitu_unreachable_sites) > 0
        for: 45m
        labels: {severity: page}
        annotations:
          summary: After an hour, an unreachable site's oldest matches become a gap.

      - alert: InsituGroupWithoutLeader
        expr: sum by (group) (insitu_log_leading) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.group }} has no leader, and saves nothing."

      - alert: InsituNodeDown
        expr: up{job="insitu"} == 0 or insitu_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve. Its group may not survive another failure."

      - alert: InsituCertificateExpires
        expr: insitu_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days, or has expired."

      - alert: InsituLogFailed
        expr: insitu_log_failed == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} can't use its log. Check its disk; /ready gives the reason."

      - alert: InsituAlertLogWentBack
        expr: time() - max(insitu_alert_log_loss_timestamp_seconds) < 3600
        labels: {severity: page}
        annotations:
          summary: The alert log may have lost records. Detection goes on, and its readers get a gap record.

      - alert: InsituRulesFileDisagrees
        expr: insitu_rules_file_conflicts > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has streams in its rules file that the cluster lacks. Its log names them."

      - alert: InsituElectionsRepeat
        expr: max by (group) (changes(insitu_log_term[10m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} keeps electing leaders, as when its disks or links stall."

      - alert: InsituRuleCannotAct
        expr: time() - max by (rule) (insitu_rule_hindered_timestamp_seconds) < 600
        labels: {severity: page}
        annotations:
          summary: "Alerts of {{ $labels.rule }} have not added their keys to its list. 'insitu rules list' says why."

      - alert: InsituSiteFull
        expr: insitu_site_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses events until some expire. Give it more memory."

      - alert: InsituCoordinatorNearlyFull
        expr: insitu_coordinator_held_bytes > 0.8 * insitu_coordinator_budget_bytes
        labels: {severity: page}
        annotations:
          summary: "When {{ $labels.instance }} is full, the sites that fill it will refuse events."

      - alert: InsituSavesAreSlow
        expr: |
          histogram_quantile(0.99, sum by (group, le) (
            rate(insitu_http_request_duration_seconds_bucket{route=~"POST /v1/streams/.*"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} takes over 250 ms to acknowledge one batch in a hundred."

      - alert: InsituEventsAreRefused
        expr: |
          sum by (group, status) (
            rate(insitu_http_requests_total{route=~"POST /v1/streams/.*", status=~"4.."}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} answers batches with {{ $labels.status }}. No rule sees those events."
