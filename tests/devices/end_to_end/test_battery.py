"""A battery behind a Modbus controller covers a trip, as docs/batteries.md says."""

import multiprocessing
import os
import shutil
import signal
import time

from breaker_server import BreakerServer
from device_deployment import DeviceDeployment, serve_devices, start_deployment, wait_until
from test_commissioning import check_points, run_checks

READ_INPUT_REGISTERS = 4
CHARGE_COUNT = 750


class BatteryServer(BreakerServer):
    """Every holding register is the offset, and every input register the state of charge."""

    def __init__(self, grid):
        super().__init__(grid, [])
        self.offset_count = multiprocessing.RawValue("i", 0)
        self.largest_fall_count = multiprocessing.RawValue("i", 0)

    def validate(self, function_code, address, count=1):
        return count == 1

    def getValues(self, function_code, address, count=1):
        return [CHARGE_COUNT if function_code == READ_INPUT_REGISTERS else self.offset_count.value]

    def setValues(self, function_code, address, values):
        self.largest_fall_count.value = max(self.largest_fall_count.value,
                                            self.offset_count.value - values[0])
        self.offset_count.value = values[0]
        self.write_count.value += 1
        self.grid.send_command("set_offset", values[0])


class BatteryDeployment(DeviceDeployment):
    def __init__(self, options, directory):
        options.grid = shutil.copytree(options.grid, directory / "grid")
        header, *rows = (options.grid / "units.csv").read_text().split()
        lines = [header + ",energy_mwh,armed_for", *(row + ",," for row in rows),
                 "Storage,Bay,battery,30,33,,,,,,,,20,relief"]
        (options.grid / "units.csv").write_text("\n".join(lines))
        with open(options.grid / "dispatch.csv", "a") as file:
            file.write("evening,Storage,2\n")
        super().__init__(options, directory)
        self.battery = BatteryServer(self.grid)

    def start_devices(self):
        super().start_devices()
        self.start_process(serve_devices, [self.battery])

    def write_files(self):
        super().write_files()
        text = ("unit,stream,voltage_channel,current_channel,status_channel,control_device,"
                "offset_register,charge_point\n")
        for pmu in self.pmus:
            for name in (self.grid.units[unit]["unit"] for unit in pmu.units):
                control = f"{self.battery.url},0,input:0" if name == "Storage" else ",,"
                text += f"{name},{pmu.url},V1,I1 {name},52A {name},{control}\n"
        (self.directory / "unit_points.csv").write_text(text)
        path = self.directory / "deployment.toml"
        path.write_text('unit_points = "unit_points.csv"\n' + path.read_text())


def check_arming(deployment):
    wait_until("the charge is read",
               lambda: deployment.read_json("units")["items"][0]["charge_percent"] == 75)
    assert deployment.read_json("units")["battery_mw"] == 0
    deployment.run_command("units", "Storage", "--arm")
    wait_until("a table has the headroom", lambda: deployment.read_json("units")["battery_mw"] > 27)
    wait_until("the grid is steady",
               lambda: deployment.read_json("status")["steady_duration_s"] > 5)


def check_trip(deployment):
    loss_mw = deployment.trip_unit("Dam")
    time.sleep(3)
    assert abs(deployment.battery.offset_count.value / 100 / loss_mw - 1) < 0.1
    assert deployment.grid.nadir_hz.value > 58.8
    assert deployment.list_items("shadow-log") == []


def check_gateway_failover(deployment):
    battery = deployment.battery
    battery.largest_fall_count.value = 0
    for host in ("north", "south"):
        os.kill(deployment.get_active_gateway_pid(host), signal.SIGKILL)
    write_count = battery.write_count.value
    wait_until("the standby writes", lambda: battery.write_count.value > write_count + 2)
    assert battery.largest_fall_count.value < 200, battery.largest_fall_count.value


def main():
    with start_deployment(__doc__, deployment_type=BatteryDeployment,
                          protocols=["modbus"]) as deployment:
        run_checks(deployment, [check_points, check_arming, check_trip, check_gateway_failover])


if __name__ == "__main__":
    main()
