"""Backups and exports find the site list outside the data directory."""

import json
import subprocess

import pytest
from support.local_mesh import RELAY, TIMEOUT_S, wait_until

NAMESPACE = ("unshare", "--map-root-user", "--mount", "sh", "-ec")
PACKAGED_DIRECTORY = "/var/lib/fieldmesh/1"
PACKAGE_SCRIPT = """mount -t tmpfs none /var/lib; cp -a /etc/ld.so.cache /var/lib
    mount -t tmpfs none /etc; mv /var/lib/ld.so.cache /etc; mkdir /etc/fieldmesh /var/lib/fieldmesh
    ln -s "$0" /var/lib/fieldmesh/1; cp "$1" /etc/fieldmesh/sites.json; shift; exec "$@"
"""


def test_packaged_list_is_backed_up_and_outranks_a_backup(station, bin_directory, tmp_path):
    if subprocess.run([*NAMESPACE, "mount -t tmpfs none /etc"], check=False).returncode != 0:
        pytest.skip("a private mount namespace is not available")

    def run_packaged(*arguments):
        return subprocess.check_output(
            [*NAMESPACE, PACKAGE_SCRIPT, station.directory, station.site_list_path,
             bin_directory / "fieldmesh-station", *arguments], text=True, timeout=TIMEOUT_S)

    station.deliver_readings(b"reading")
    station.update_site(RELAY, site="Old Name")
    run_packaged("backup", "-d", PACKAGED_DIRECTORY, tmp_path / "backup")
    assert "reading" in run_packaged("export", "-d", tmp_path / "backup", "--site", "Old Name")

    station.update_site(RELAY, site="New Name")
    document = json.loads(station.site_list_path.read_text())
    station.site_list_path.write_text(json.dumps(document | {"revision": document["revision"] + 1}))
    assert "New Name" in run_packaged("export", "-d", tmp_path / "backup", PACKAGED_DIRECTORY)


def test_backup_has_the_list_of_the_option(station, tmp_path):
    station.run_command("backup", tmp_path / "manual", "--sites", station.site_list_path)
    (tmp_path / "scheduled").mkdir()
    station.start_server("--backup-directory", tmp_path / "scheduled")
    [scheduled] = wait_until(lambda: list((tmp_path / "scheduled").glob("*Z")))
    for backup in (tmp_path / "manual", scheduled):
        assert (backup / "sites.backup.json").read_text() == station.site_list_path.read_text()
