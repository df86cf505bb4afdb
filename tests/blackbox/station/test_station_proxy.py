"""The console and the API behind Debian's nginx, with packaging/config/nginx.conf."""

import base64
import http.client
import json
import re
import shutil
import socket
import ssl
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from support import console_page
from support.browser import LOOPBACK_NAME
from support.console_page import get_row_selector, is_valve_open, submit_order
from support.http_requests import VALVE_PATH
from support.local_mesh import RELAY, TIMEOUT_S, find_free_port, wait_until

browser = console_page.browser

EXAMPLE_PATH = Path(__file__).resolve().parents[3] / "packaging/config/nginx.conf"
LOGIN = "operator:practice"
LOGIN_HEADER = {"Authorization": "Basic " + base64.b64encode(LOGIN.encode()).decode()}
CLOSE_BODY = b'{"action":"close"}'


def start_proxy(station, directory, *removed_patterns):
    """Runs the example without the text that matches `removed_patterns`. Returns its port."""
    port = find_free_port()
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
         "-nodes", "-subj", "/CN=proxy", "-keyout", "fieldmesh.key", "-out", "fieldmesh.pem"],
        cwd=directory, check=True, capture_output=True,
    )
    (directory / "fieldmesh.passwords").write_text(LOGIN.replace(":", ":{PLAIN}") + "\n")
    server = (
        EXAMPLE_PATH.read_text()
        .replace("listen 8443", f"listen 127.0.0.1:{port}")
        .replace("/etc/nginx/fieldmesh", f"{directory}/fieldmesh")
        .replace("http://127.0.0.1:8470", station.url)
    )
    for pattern in removed_patterns:
        server, count = re.subn(pattern, "", server)
        assert count > 0
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    paths = "".join(f"{kind}_temp_path {kind};" for kind in kinds)
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}}\n"
        f"http {{ access_log off; {paths}\n{server}}}"
    )
    program = shutil.which("nginx") or "/usr/sbin/nginx"
    station.mesh.start_process(program, "-e", "stderr", "-p", directory, "-c", "nginx.conf")

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    wait_until(is_listening)
    return port


def send_request(port, path, body=None, headers=None):
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=TIMEOUT_S, context=context)
    with closing(connection):
        connection.request("POST" if body else "GET", f"/api/v1/{path}", body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()


@pytest.mark.parametrize(
    ("prefix", "removed_patterns"),
    [
        (f"https://{LOGIN}@127.0.0.1", []),
        (f"https://{LOOPBACK_NAME}", ["auth_basic.*", "include .*"]),
        (f"http://{LOGIN}@{LOOPBACK_NAME}", [" ssl(?=;)"]),
        (f"http://{LOOPBACK_NAME}", [" ssl(?=;)", "auth_basic.*", "include .*"]),
    ],
    ids=["example", "no_login_and_no_host", "no_tls", "only_proxy_pass"],
)
def test_console_works_behind_nginx(browser, station, tmp_path, prefix, removed_patterns):
    station.deliver_readings(b"first contact")
    station.start_server(f"--allow-host={LOOPBACK_NAME}")
    port = start_proxy(station, tmp_path, *removed_patterns)
    browser.driver.get(f"{prefix}:{port}/#token=outdated")
    browser.click_element(get_row_selector(RELAY))
    browser.click_element("#open-valve")
    browser.wait_for_text("#token-error", "refused")
    browser.enter_text("#token", station.token + "\n")
    browser.wait_for_text("#valve-state", "Open until")
    browser.click_element("#close-valve")
    wait_until(lambda: not is_valve_open(station.mesh))
    submit_order(browser, (station.mesh.network / "rotate.order").read_text(), "Accepted")


def test_api_and_guards_work_behind_the_example(station, tmp_path):
    station.insert_old_readings(3000)
    station.start_server()
    port = start_proxy(station, tmp_path)
    token = {"Fieldmesh-Token": station.token}
    assert send_request(port, VALVE_PATH, CLOSE_BODY, token)[0] == 401
    assert send_request(port, VALVE_PATH, CLOSE_BODY, LOGIN_HEADER)[0] == 401
    own_origin, other_origin = f"https://127.0.0.1:{port}", f"https://127.0.0.1:{port + 1}"
    for headers in (
        {"Fieldmesh-Token": "outdated"},
        {"Host": "other.example"},
        {"Origin": other_origin},
        {"Origin": other_origin, "Fieldmesh-Origin": own_origin},
        {"Origin": other_origin, "Fieldmesh-Origin": other_origin, "Sec-Fetch-Site": "same-site"},
        {"Origin": "https://other.example", "Sec-Fetch-Site": "same-origin"},
        {"Origin": "https://other.example", "Fieldmesh-Origin": "https://other.example"},
        {"Origin": "null", "Fieldmesh-Origin": "null"},
    ):
        assert send_request(port, VALVE_PATH, CLOSE_BODY, LOGIN_HEADER | token | headers)[0] == 403
    assert station.get_valve_commands() == []

    for headers in ({}, {"Origin": own_origin, "Sec-Fetch-Site": "same-origin"}):
        status, body = send_request(port, VALVE_PATH, CLOSE_BODY, LOGIN_HEADER | token | headers)
        assert (status, json.loads(body)["action"]) == (200, "close")
    export = station.send_request("/api/v1/readings.csv")
    assert export[1].count(b"\r\n") == 3001
    assert send_request(port, "readings.csv", headers=LOGIN_HEADER) == export


def test_page_on_another_port_cannot_confirm_its_origin(browser, station, tmp_path):
    station.start_server(f"--allow-host={LOOPBACK_NAME}")
    port = start_proxy(station, tmp_path, " ssl(?=;)", "auth_basic.*")
    browser.driver.execute_cdp_cmd("Page.setBypassCSP", {"enabled": True})
    browser.driver.get(station.url.replace("127.0.0.1", LOOPBACK_NAME) + "/console.css")
    script = """const headers = { "Fieldmesh-Token": arguments[1], "Fieldmesh-Origin": origin };
                return fetch(arguments[0], { method: "POST", headers, body: arguments[2] })
                  .then(({ status }) => status, ({ name }) => name);"""
    arguments = (station.token, CLOSE_BODY.decode())
    url = f"http://{LOOPBACK_NAME}:{port}/api/v1/{VALVE_PATH}"
    assert browser.driver.execute_script(script, url, *arguments) == "TypeError"
    assert station.get_valve_commands() == []
    assert browser.driver.execute_script(script, f"/api/v1/{VALVE_PATH}", *arguments) == 200
    assert all("CORS" in message for message in browser.read_errors())
