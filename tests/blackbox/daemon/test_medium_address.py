"""A node reaches the medium whenever its host has an address that can."""

import shutil
import subprocess

import pytest
from support.local_mesh import PUMP, RELAY, wait_until

MEDIUM_HOST = "192.0.2.1"


@pytest.fixture
def namespace_prefix(local_mesh):
    """The command prefix that enters a private network namespace with only a loopback device."""
    command = ["unshare", "--map-root-user", "--net"]
    if not shutil.which("ip") or subprocess.run([*command, "true"], check=False).returncode != 0:
        pytest.skip("no network namespace is available")
    holder = local_mesh.start_process(
        *command, "sh", "-c", "ip link set lo up && echo && exec sleep 600", stdout=subprocess.PIPE
    )
    assert holder.stdout.readline()
    return ["nsenter", "--preserve-credentials", "--user", "--net", f"--target={holder.pid}"]


@pytest.mark.parametrize("has_route_at_start", [False, True])
def test_node_follows_the_address_of_its_host(local_mesh, namespace_prefix, has_route_at_start):
    def run_ip(arguments):
        subprocess.run([*namespace_prefix, "ip", *arguments.split()], check=True)

    def select_source_address(address):
        run_ip(f"address add {address}/32 dev lo")
        run_ip(f"route replace local {MEDIUM_HOST} dev lo src {address} table local")

    def deliver_reading(payload):
        local_mesh.connect_client(RELAY).send_message(payload)
        client = local_mesh.connect_client(PUMP)
        wait_until(lambda: payload in client.read_inbox())

    select_source_address("192.0.2.2")
    medium = local_mesh.start_process(
        *(*namespace_prefix, local_mesh.bin_directory / "fieldmesh", "medium"),
        *(local_mesh.network / "scenario.toml", f"--listen={MEDIUM_HOST}:7400", "--json"),
        stdout=subprocess.PIPE,
    )
    assert medium.stdout.readline()
    if not has_route_at_start:
        run_ip(f"route delete local {MEDIUM_HOST} table local")
    for node_id in (PUMP, RELAY):
        command = local_mesh.get_daemon_command(node_id, medium=f"{MEDIUM_HOST}:7400")
        local_mesh.nodes[node_id] = local_mesh.start_process(*namespace_prefix, *command)
        local_mesh.connect_client(node_id)
    if has_route_at_start:
        deliver_reading(b"from the first address")

    select_source_address("192.0.2.3")
    run_ip("address delete 192.0.2.2/32 dev lo")

    deliver_reading(b"from the second address")
