# Prometheus alert rules for one deployment, whose coordinators are scraped as the job "zomara".
# Fleet metrics are aggregated, so that three coordinators raise one alert.
groups:
  - name: zomara
    rules:
      - alert: ZomaraTableStale
        expr: min(zomara_table_age_seconds) > 5 or absent(zomara_table_age_seconds)
        labels: { severity: critical }
        annotations:
          summary: No table is being committed. Relays fall back to fixed stages within 30 s.

      - alert: ZomaraUnitUncovered
        expr: min by (unit) (zomara_unit_covered) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: Armed load does not cover a trip of {{ $labels.unit }}.

      - alert: ZomaraFaultBudgetExceeded
        expr: >-
          min(sum by (instance) (zomara_relays{state=~"fallback|unreachable"})
          / sum by (instance) (zomara_relays)) > 0.1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: More than 10% of relays are unreachable or lack a fresh table.

      - alert: ZomaraNoView
        expr: max(zomara_view_available) == 0
        labels: { severity: critical }
        annotations:
          summary: No coordinator has current data from the concentrators.

      - alert: ZomaraLoadShed
        expr: max(zomara_shed_customers) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} customers are on open feeders."

      - alert: ZomaraLogIncomplete
        expr: max(zomara_log_complete) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The event log is not confirmed complete, so restore is refused.

      - alert: ZomaraCoordinatorUnavailable
        expr: up{job="zomara"} == 0 or zomara_coordinator_synchronized == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: Coordinator {{ $labels.instance }} is down or cannot read the store.

      - alert: ZomaraAlarm
        expr: max by (alarm, severity) (zomara_alarm_active{severity!="advisory"})
        for: 15s
        annotations:
          summary: The alarm {{ $labels.alarm }} is active. Run `zomara alarms`.
