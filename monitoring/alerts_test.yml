# promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: every alert is silent in the normal state and fires on its condition
    interval: 1m
    input_series:
      - { series: 'up{job="zomara",instance="a"}', values: 1x3 0x3 }
      - { series: 'zomara_table_age_seconds{instance="b"}', values: 1x3 9x3 }
      - { series: 'zomara_table_age_seconds{instance="lagging"}', values: 60x7 }
      - { series: 'zomara_unit_covered{instance="b",unit="G01"}', values: 1x3 0x3 }
      - { series: 'zomara_relays{instance="b",state="armed"}', values: 414x3 413x3 }
      - { series: 'zomara_relays{instance="b",state="unreachable"}', values: 46x3 47x3 }
      - { series: 'zomara_view_available{instance="b"}', values: 1x3 0x3 }
      - { series: 'zomara_shed_customers{instance="b"}', values: 0x3 900x3 }
      - { series: 'zomara_log_complete{instance="b"}', values: 1x3 0x3 }
      - { series: 'zomara_alarm_active{alarm="x",severity="warning"}', values: _x4 1x3 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 3m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="ZomaraTableStale"}', value: 1 }
          - { labels: '{alertname="ZomaraUnitUncovered"}', value: 1 }
          - { labels: '{alertname="ZomaraFaultBudgetExceeded"}', value: 1 }
          - { labels: '{alertname="ZomaraNoView"}', value: 1 }
          - { labels: '{alertname="ZomaraLoadShed"}', value: 1 }
          - { labels: '{alertname="ZomaraLogIncomplete"}', value: 1 }
          - { labels: '{alertname="ZomaraCoordinatorUnavailable"}', value: 1 }
          - { labels: '{alertname="ZomaraAlarm"}', value: 1 }

  - name: relays in shadow mode are not faulty
    interval: 1m
    input_series:
      - { series: 'zomara_relays{instance="b",state="armed"}', values: 42x3 }
      - { series: 'zomara_relays{instance="b",state="shadowed"}', values: 6x3 }
    alert_rule_test:
      - { alertname: ZomaraFaultBudgetExceeded, eval_time: 3m, exp_alerts: [] }

  - name: the loss of every coordinator is a stale table
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="ZomaraTableStale"}', value: 1 }]
