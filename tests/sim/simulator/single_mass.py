#!/usr/bin/env python3
"""The smallest useful simulator: one rotating mass. It exits if a request breaks the protocol."""

import json
import math
import sys

start = json.loads(sys.stdin.readline())
assert start["type"] == "start"
nominal_hz, units, bus_count = start["nominal_hz"], start["units"], len(start["load_mw"])
supply_mw = sum(unit["output_mw"] or 0 for unit in units) + sum(start["injection_mw"])
line_loss_mw = 0.05 * supply_mw
print(json.dumps({"load_scale": (supply_mw - line_loss_mw) / sum(start["load_mw"])}), flush=True)

time_s, angle_rad, frequency_hz = 0, 0, nominal_hz
for step in map(json.loads, sys.stdin):
    step_s, time_s = step["until_s"] - time_s, step["until_s"]
    assert step["type"] == "step" and 0 < step_s <= 0.005 + 1e-9
    setpoints = step["setpoint_mw"]
    online_units = [unit for unit, mw in zip(units, setpoints, strict=True) if mw is not None]
    energy_mw_s = sum(unit["inertia_h_s"] * unit["rating_mva"] for unit in online_units)
    unit_mw = [mw or 0 for mw in setpoints]
    load_mw = sum(step["load_mw"]) * frequency_hz / nominal_hz + line_loss_mw
    surplus_mw = sum(unit_mw) + sum(step["injection_mw"]) - load_mw
    frequency_hz += step_s * nominal_hz * surplus_mw / (2 * energy_mw_s)
    angle_rad += step_s * math.tau * (frequency_hz - nominal_hz)
    reply = {
        "voltage_pu": [1] * bus_count,
        "angle_rad": [angle_rad] * bus_count,
        "frequency_hz": [frequency_hz] * bus_count,
        "unit_mw": unit_mw,
        "unit_hz": [nominal_hz if mw is None else frequency_hz for mw in setpoints],
        "coi_hz": frequency_hz,
        "unknown_key": {},
    }
    print(json.dumps(reply), flush=True)
