"""Adds unit meters to a running deployment on simulated devices, as docs/commissioning.md says."""

import re

from device_deployment import HOST_ROLES, start_deployment, wait_until
from pmu_server import MVA_PER_COUNT, StreamFault
from test_commissioning import check_points, run_checks


def read_meter_health(deployment):
    pairs = re.findall(r'zomara_meter_health{state="(\w+)",unit="(\w+)"} 1',
                       deployment.read_metrics())
    return {unit: state for state, unit in pairs}


def wait_for_health(deployment, states):
    """`states` is by PMU."""
    expected = {get_unit_name(deployment, index): state for index, state in enumerate(states)}
    wait_until(f"the meters are {expected}", lambda: read_meter_health(deployment) == expected, 30)


def add_meters(deployment):
    """Maps units 0 and 3 by phasors, 1 and 2 by analogs, and unit 3 to a status that is absent."""
    assert read_meter_health(deployment) == {}
    text = ("unit,stream,voltage_channel,current_channel,mw_channel,mvar_channel,power_scale,"
            "status_channel\n")
    for index, pmu in enumerate(deployment.pmus):
        name = get_unit_name(deployment, index)
        power = f"V1,I1 {name},,," if index in (0, 3) else f",,P {name},Q {name},{MVA_PER_COUNT}"
        text += f"{name},{pmu.url},{power},52{'B' if index == 3 else 'A'} {name}\n"
    (deployment.directory / "unit_points.csv").write_text(text)
    path = deployment.directory / "deployment.toml"
    path.write_text('unit_points = "unit_points.csv"\n' + path.read_text())
    deployment.run_command("init", path, "--from", "fleet", "--output", "next")
    for host in HOST_ROLES:
        deployment.run_command("apply", f"next/{host}", "--config", f"fleet/{host}")


def get_unit_name(deployment, pmu_index):
    return deployment.grid.units[deployment.pmus[pmu_index].units[0]]["unit"]


def check_mapping(deployment):
    wait_for_health(deployment, ["healthy", "healthy", "healthy", "silent"])
    name = get_unit_name(deployment, 3)
    alarms = deployment.run_command("alarms", "--json")
    assert f'unit {name}: status_channel \\"52B {name}\\" has 0 matches' in alarms, alarms
    assert f"Meters with no valid reading: {name}." in alarms, alarms


def check_faults(deployment):
    """An open status reaches the concentrators from a valid frame, and from no other."""
    deployment.pmus[1].fault.value = StreamFault.UNSYNCHRONIZED
    deployment.pmus[2].fault.value = StreamFault.LATE
    for pmu in deployment.pmus:
        pmu.shows_units_offline.value = True
    wait_for_health(deployment, ["wrong_status", "silent", "silent", "silent"])
    wait_until("an alarm names the meter", lambda: f"{get_unit_name(deployment, 0)} (wrong_status)"
               in deployment.run_command("alarms", "--json"))
    for pmu in deployment.pmus:
        pmu.shows_units_offline.value = False
        pmu.fault.value = StreamFault.NONE
    wait_for_health(deployment, ["healthy", "healthy", "healthy", "silent"])
    assert deployment.list_items("shadow-log") == []


def main():
    with start_deployment(__doc__) as deployment:
        run_checks(deployment, [check_points, add_meters, check_mapping, check_faults])


if __name__ == "__main__":
    main()
