"""Follows the IEC 104 example of docs/commissioning.md, with no other source of telemetry."""

import re
import ssl
import subprocess
from pathlib import Path

from device_deployment import DeviceDeployment, start_deployment, wait_until
from scapy.contrib.scada import iec104
from scapy_master import CONFIRMED, TERMINATED, Master

MANUAL = Path(__file__).parents[3] / "docs/commissioning.md"
FREQUENCY, TELEMETRY_STATUS, ABORT = 1, 14, 1004
FIRST_UNIT_STATUS, FIRST_UNIT_OUTPUT = 20_001, 21_001


class DeploymentWithoutTelemetry(DeviceDeployment):
    def start_telemetry(self):
        pass


def add_master(deployment, port):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes",
                    "-subj", "/CN=scada", "-keyout", "scada.key", "-out", "scada.pem"],
                   cwd=deployment.directory, check=True, capture_output=True)
    section = MANUAL.read_text().split("### Over IEC 60870-5-104")[1]
    example = re.search(r"```toml\n(.*?)```", section, re.DOTALL)[1]
    with open(deployment.directory / "deployment.toml", "a") as file:
        file.write(example.replace("192.0.2.50", "127.0.0.1")
                   .replace("[iec104]\n", f"[iec104]\ntls = true\nport = {port}\n"))
    deployment.run_command("init", "deployment.toml", "--from", "fleet", "--output", "fleet-2")
    deployment.run_command("apply", "fleet-2/centre", "--config", "fleet/centre")


def open_master(deployment, port):
    context = ssl.create_default_context(
        cafile=deployment.directory / "fleet-2/centre/authority.pem")
    context.load_cert_chain(deployment.directory / "scada.pem", deployment.directory / "scada.key")
    return Master(port, context, common_address=1, acknowledges=True)


def check_telemetry(deployment, master, max_scan_count=30):
    outputs_mw = list(deployment.grid.unit_mw.values())
    for index in range(len(outputs_mw)):
        assert master.write_state(FIRST_UNIT_STATUS + index, True) == TERMINATED
    for _ in range(max_scan_count):
        for index, output_mw in enumerate(outputs_mw):
            assert master.write_set_point(FIRST_UNIT_OUTPUT + index, output_mw) == TERMINATED
        master.receive_for(1)
        table = deployment.run_command("table", "--limit", "0", must_succeed=False) or ""
        if table.count(" adaptive") == len(deployment.grid.feeders):
            break
    else:
        raise AssertionError(f"a relay has no table after {max_scan_count} scans")
    master.interrogate_station()
    assert master.values[TELEMETRY_STATUS] == 200
    assert abs(master.values[FREQUENCY] - deployment.options.nominal_hz) < 0.2


def check_abort(deployment, master):
    for is_select, expected_reply in ((True, CONFIRMED), (False, TERMINATED)):
        master.send_object(iec104.IEC104_IO_C_SC_NA_1_IOA(
            information_object_address=ABORT, scs=True, s_or_e=is_select), [expected_reply])
    assert [entry["operator"] for entry in deployment.list_items("audit")] == ["dispatch"]


def main():
    with start_deployment(__doc__, deployment_type=DeploymentWithoutTelemetry) as deployment:
        port = deployment.options.first_port - 10
        wait_until("a coordinator answers",
                   lambda: deployment.run_command("status", must_succeed=False), 30)
        add_master(deployment, port)
        master = open_master(deployment, port)
        check_telemetry(deployment, master)
        check_abort(deployment, master)


if __name__ == "__main__":
    main()
