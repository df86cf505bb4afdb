"""Each interface gives the same readings, values and units."""

import csv
import json
import os
import shutil
import struct
import subprocess
from contextlib import closing

import pytest
from station.test_codecs import write_codecs
from support import mqtt_broker
from support.local_mesh import LEAF, PUMP, RELAY

broker = mqtt_broker.broker

BYTE_FIELD = {"name": "moisture", "offset": 0, "type": "u8"}
VALVE_KIND, STANDBY_KIND = 1, 3
HOUR_MS = 3_600_000
START_US = 1577836800 * 10**6
OTHER_PUMP = 5


def change_inbox(station, script):
    station.mesh.stop_node(PUMP)
    station.execute_sql("station.db", script)
    station.mesh.start_nodes(PUMP)


def get_series(station, period):
    """Returns `sampled`, and the times of each series in seconds from START_US."""
    result = station.get_json(f"series?site={RELAY}&{period}")
    return result["sampled"], {
        series["name"]: [(time_us - START_US) // 10**6 for time_us, _ in series["points"]]
        for series in result["series"]}


def export_rows(station, *options):
    output = station.run_command("export", "--sites", station.site_list_path, *options).stdout
    return list(csv.DictReader(output.splitlines()))


@pytest.mark.parametrize("delay_ms", [HOUR_MS, 100 * HOUR_MS])
def test_series_has_every_delayed_reading(station, delay_ms):
    station.insert_old_readings(8000)
    # A backlog arrives between live readings.
    change_inbox(station, f"""UPDATE inbox SET sent_at_ms = received_at_ms - {delay_ms}
                              WHERE cursor <= 600 AND cursor % 10 = 0""")
    write_codecs(station, {"fields": [BYTE_FIELD]})
    station.start_server()
    end = "2019-12-31T23:30:00Z" if delay_ms == HOUR_MS else "2019-12-28"
    assert get_series(station, f"from=2019-12-01&to={end}") == (
        False, {"moisture": [cursor - delay_ms // 1000 for cursor in range(10, 601, 10)]})


def test_other_messages_take_no_samples_of_a_series(station):
    station.insert_old_readings(9000)
    change_inbox(station, f"""
        UPDATE inbox SET sent_at_ms = received_at_ms - 48 * {HOUR_MS} WHERE cursor <= 3000;
        UPDATE inbox SET kind = {VALVE_KIND} WHERE cursor BETWEEN 3991 AND 4100;
        UPDATE inbox SET kind = {STANDBY_KIND} WHERE cursor > 4100;
        INSERT INTO ranges (source, stream, first_sequence, end_sequence, state, holder,
                            first_sent_ms, last_sent_ms, detected_at_ms)
          VALUES ({RELAY}, 1, 1, 3991, 0, {PUMP}, 0, 0, 0)""")
    write_codecs(station, {"fields": [BYTE_FIELD]})
    station.start_server()
    assert get_series(station, "from=2020-01-01&to=2020-01-02") == (
        False, {"moisture": list(range(3001, 3991))})
    assert [reading["cursor"] for reading in station.get_json("latest")["readings"]] == [3990]


@pytest.mark.parametrize("count", [1999, 29_971])
def test_sampled_series_keeps_both_of_two_alternating_payloads(station, count):
    station.insert_old_readings(count)
    change_inbox(station, "UPDATE inbox SET payload = iif(cursor % 2, x'010001', x'020001')")
    write_codecs(station, {"format": "cayenne_lpp"})
    station.start_server()
    is_sampled, series = get_series(station, "from=2020-01-01&to=2020-01-02")
    times = sorted(series["digital_input_1"] + series["digital_input_2"])
    assert (is_sampled, len(times), times[0], times[-1]) == (True, 1000, 1, count)
    assert min(map(len, series.values())) > 400
    assert max(later - earlier for earlier, later in zip(times, times[1:])) < 3 * count / 1000


def test_interfaces_agree_on_values_and_units(station, broker):
    station.mesh.start_nodes(LEAF)
    station.update_site(RELAY, block="Côte d’Or")
    write_codecs(
        station,
        {"blocks": ["Cote d'Or"], "format": "cayenne_lpp", "fields": [
            {"name": "depth", "lpp": "distance_1"},
            {"name": "level", "lpp": "distance_1", "scale": 100}]},
        {"fields": [
            {"name": "volume", "offset": 0, "type": "f32be", "add": -12_345_000},
            {"name": "site", "offset": 4, "type": "u16be", "scale": 0.01, "add": -273.15}]})
    station.deliver_readings(struct.pack(">BBI", 1, 130, 1500))
    station.deliver_readings(struct.pack(">fH", 12_345_678, 27315), source=LEAF)
    broker.start_bridge()
    expected = {
        RELAY: {"depth": {"value": 1.5, "unit": "m"}, "level": {"value": 150, "unit": ""}},
        LEAF: {"volume": {"value": 678, "unit": ""}, "site": {"value": 0, "unit": ""}}}
    for path in ("readings", "latest"):
        readings = station.get_json(path)["readings"]
        assert {reading["controller"]: reading["values"] for reading in readings} == expected
    assert broker.read_event("up")["values"] == expected[RELAY]
    for controller, values in expected.items():
        assert values == {
            series["name"]: {"value": series["points"][0][1], "unit": series["unit"]}
            for series in station.get_json(f"series?site={controller}")["series"]}
    labels = ("depth (m)", "level", "volume", "site value")
    assert [[row[label] for label in labels] for row in export_rows(station)] == [
        ["1.5", "150", "", ""], ["", "", "678", "0"]]


def read_moisture(station):
    """Returns each controller's value or error, on which the API and the export must agree."""
    values = {
        reading["controller"]: reading["decode_error"] or reading["values"]["moisture"]["value"]
        for reading in station.get_json("readings")["readings"]}
    assert values == {
        int(row["controller"]): row["decode_error"] or float(row["moisture"])
        for row in export_rows(station)}
    return values


def test_renamed_block_raises_an_alarm_and_gets_no_other_codec(station):
    station.mesh.start_nodes(LEAF)
    station.update_site(RELAY, block="North")
    block_codec = {"blocks": ["North"], "fields": [BYTE_FIELD | {"scale": 0.1}]}
    write_codecs(station, block_codec, {"fields": [BYTE_FIELD]})
    for controller in (RELAY, LEAF):
        station.deliver_readings(bytes([200]), source=controller)
    station.start_server()
    assert "codecs_unusable" not in station.get_alarms()
    station.update_site(RELAY, block="Upper")
    assert 'no block "North"' in station.get_alarms()["codecs_unusable"]
    assert read_moisture(station) == {
        RELAY: "the codec file names a block that the site list lacks", LEAF: 200}
    result = station.run_command("export", "--sites", station.site_list_path)
    assert 'no block "North"' in result.stderr
    write_codecs(station, block_codec | {"blocks": ["Upper"]}, {"fields": [BYTE_FIELD]})
    assert "codecs_unusable" not in station.get_alarms()
    assert read_moisture(station) == {RELAY: 20, LEAF: 200}


@pytest.mark.parametrize("selector", [{"blocks": ["Trial"]}, {"controllers": [LEAF]}])
def test_codec_that_loses_its_controllers_disables_no_other(station, selector):
    station.mesh.start_nodes(LEAF)
    station.update_site(RELAY, block="North")
    station.update_site(LEAF, block="Trial")
    write_codecs(station, {"blocks": ["North"], "fields": [BYTE_FIELD]},
                 selector | {"fields": [BYTE_FIELD | {"scale": 2}]})
    for controller in (RELAY, LEAF):
        station.deliver_readings(bytes([7]), source=controller)
    station.start_server()
    assert read_moisture(station) == {RELAY: 7, LEAF: 14}
    station.update_site(LEAF, block="North")
    for _ in ("before a restart", "after it"):
        assert read_moisture(station) == {RELAY: 7, LEAF: 7}
        assert "codec 2" in station.get_alarms()["codecs_unusable"]
        station.stop_server()
        station.start_server()


def test_alarm_of_a_corrected_file_names_the_missing_site_list(station):
    station.site_list_path.unlink()
    (station.directory / "codecs.json").write_text("{")
    station.start_server()
    assert "not JSON" in station.get_alarms()["codecs_unusable"]
    write_codecs(station, {"blocks": ["North"], "fields": [BYTE_FIELD]})
    assert "need a site list" in station.get_alarms()["codecs_unusable"]


def test_merged_export_decodes_with_the_file_of_each_pump(station, tmp_path):
    def copy_directory(name, pump_id, script):
        shutil.copytree(tmp_path / "backup", tmp_path / name)
        path = tmp_path / name / "node.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"node": pump_id}))
        station.execute_sql(tmp_path / name / "station.db", script)
        return tmp_path / name

    def export_values(*directories):
        rows = export_rows(station, "-d", *directories)
        return {row["message_id"].split("-")[0].lstrip("0"): row["moisture"] for row in rows}

    station.update_site(OTHER_PUMP, role="pump")
    station.insert_old_readings(1)
    station.run_command("backup", tmp_path / "backup")
    (tmp_path / "backup/codecs.json").unlink(missing_ok=True)
    own_backup = copy_directory("own", PUMP, "UPDATE inbox SET stream = 2")
    other = copy_directory("other", OTHER_PUMP, f"UPDATE inbox SET stream = 3, source = {LEAF}")
    standby = copy_directory(
        "standby", OTHER_PUMP, f"UPDATE inbox SET stream = 4, kind = {STANDBY_KIND}")
    write_codecs(station, {"fields": [BYTE_FIELD]})
    directories = (other, standby, own_backup)
    assert export_values(*directories) == {"1": "48", "2": "48", "3": "", "4": "48"}
    codecs = {"codecs": [{"fields": [BYTE_FIELD | {"scale": 0.1}]}]}
    (other / "codecs.json").write_text(json.dumps(codecs))
    assert export_values(*directories) == {"1": "48", "2": "48", "3": "4.8", "4": "48"}
    assert set(export_values(*directories, "--codecs", other / "codecs.json").values()) == {"4.8"}


@pytest.mark.parametrize("name, pump_id", [("1.replaced-20270101T000000Z", PUMP), ("old", 99)])
def test_merged_export_uses_no_outdated_file_of_a_pump(station, tmp_path, name, pump_id):
    station.update_site(PUMP, replaced_ids=[99])
    station.insert_old_readings(1)
    outdated = tmp_path / name
    station.run_command("backup", outdated)
    path = outdated / "node.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"node": pump_id}))
    station.execute_sql(outdated / "station.db", "UPDATE inbox SET stream = 2")
    (outdated / "codecs.json").write_text(json.dumps({"codecs": [{"fields": [BYTE_FIELD]}]}))
    write_codecs(station, {"fields": [BYTE_FIELD | {"scale": 0.1}]})
    for directories in ((outdated, station.directory), (station.directory, outdated)):
        result = subprocess.run(
            [station.mesh.bin_directory / "fieldmesh-station", "export", "--sites",
             station.site_list_path, "-d", *directories],
            capture_output=True, text=True, check=True)
        rows = csv.DictReader(result.stdout.splitlines())
        assert [row["moisture"] for row in rows] == ["4.8", "4.8"]
        assert f"{outdated}/codecs.json differs" in result.stderr


# Each is within the size limit of codecs.json.
DEGENERATE_DOCUMENTS = {
    "objects": {"codecs": [{}] * 340_000},
    "keys": {f"{index}": 0 for index in range(95_000)},
    "fields": {"codecs": [{"fields": [BYTE_FIELD | {"name": f"{n}"} for n in range(25_000)]}]},
    "name": {"codecs": [{"format": "cayenne_lpp", "blocks": ["a" + "\u0315\u0300" * 80_000]}]},
    "fifo": None,
}


@pytest.mark.parametrize("name", DEGENERATE_DOCUMENTS)
def test_degenerate_codec_file_does_not_block_the_station(station, name):
    station.start_server()
    path = station.directory / "codecs.new"
    if name == "fifo":
        os.mkfifo(path)
    else:
        path.write_text(json.dumps(DEGENERATE_DOCUMENTS[name], separators=(",", ":")))
    path.replace(path.with_suffix(".json"))
    with closing(station.create_connection()) as connection:
        connection.request("GET", "/api/v1/status")
        connection.sock.settimeout(5)
        assert b"codecs_unusable" in connection.getresponse().read()
