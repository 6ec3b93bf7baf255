"""A client of the operator API that shares no code with the system under test."""

import http.client
import json
import ssl
from pathlib import Path

from host_files import Document, read_toml

API_PREFIX = "/api/v1"
MAX_READ_AGE_S = 2.0
NO_RESPONSE = 0  # The status of a request that was refused, reset or timed out.


def make_tls_context(config_path: Path) -> ssl.SSLContext:
    authority_path = config_path.parent / read_toml(config_path)["tls_authority"]
    return ssl.create_default_context(cafile=authority_path)


def send_http_request(
    connection: http.client.HTTPConnection, target: str, token: str, body: Document | None = None
) -> tuple[int, str]:
    """Return the status and the content. An empty `token` sends no Authorization header."""
    method, payload = ("GET", None) if body is None else ("POST", json.dumps(body))
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        connection.request(method, target, payload, headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException):
        connection.close()
        return NO_RESPONSE, ""


class CoordinatorClient:
    def __init__(self, config_path: Path, index: int, timeout_s: float) -> None:
        config = read_toml(config_path)
        self.index = index
        self.token = config["token"]
        self.host = "{address}:{port}".format(**config["coordinator"][index])
        self.connection = http.client.HTTPConnection(self.host, timeout=timeout_s)
        if "tls_authority" in config:
            self.connection = http.client.HTTPSConnection(
                self.host, timeout=timeout_s, context=make_tls_context(config_path)
            )

    def send_request(self, path: str, body: Document | None = None) -> Document | None:
        """Return the body of a served read, or of an accepted or refused command, or else None."""
        status, content = send_http_request(self.connection, API_PREFIX + path, self.token, body)
        return json.loads(content) if status in (200, 409) else None


def make_clients(config_path: Path, timeout_s: float) -> list[CoordinatorClient]:
    coordinator_count = len(read_toml(config_path)["coordinator"])
    return [CoordinatorClient(config_path, index, timeout_s) for index in range(coordinator_count)]
