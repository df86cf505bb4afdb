"""Issues of codecs and series. Each test states the behaviour that the system lacks."""

import struct

from station.test_codecs import write_codecs
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import PUMP, RELAY

BYTE_FIELD = {"name": "moisture", "offset": 0, "type": "u8"}


def decode_payload(station, payload, *codecs):
    """Returns the `values` of a reading with `payload`."""
    write_codecs(station, *codecs)
    station.deliver_readings(payload)
    station.start_server()
    [reading] = station.get_json("readings")["readings"]
    return reading["values"]


@mark_known_issue("readings that arrived after the period are sampled before they are filtered")
def test_series_has_every_delayed_reading(station):
    delayed_count = 60
    station.insert_old_readings(2000)
    station.mesh.stop_node(PUMP)
    station.execute_sql("station.db", f"""
        UPDATE inbox SET sent_at_ms = received_at_ms - 3600000 WHERE cursor <= {delayed_count}""")
    station.mesh.start_nodes(PUMP)
    write_codecs(station, {"fields": [BYTE_FIELD]})
    station.start_server()
    result = station.get_json(f"series?site={RELAY}&from=2019-12-31&to=2019-12-31T23:30:00Z")
    [series] = result["series"]
    if len(series["points"]) < delayed_count and not result["sampled"]:
        raise KnownIssueError(f"{len(series['points'])} of {delayed_count} points")
    assert len(series["points"]) == delayed_count


@mark_known_issue("a codec's block name that matches no block is ignored without an alarm")
def test_codec_accepts_the_block_spelling_that_commands_accept(station):
    station.update_site(RELAY, block="Côte d’Or")
    block_codec = {"blocks": ["Cote d'Or"], "fields": [BYTE_FIELD | {"scale": 0.1}]}
    values = decode_payload(station, bytes([200]), block_codec, {"fields": [BYTE_FIELD]})
    if values["moisture"]["value"] == 200 and "codecs_unusable" not in station.get_alarms():
        raise KnownIssueError(values)


@mark_known_issue("a rescaled Cayenne LPP value inherits the unit of its type")
def test_rescaled_lpp_value_drops_the_unit_of_its_type(station):
    field = {"name": "level", "lpp": "distance_1", "scale": 100}
    payload = struct.pack(">BBI", 1, 130, 1500)  # 1.5 m on channel 1
    values = decode_payload(station, payload, {"format": "cayenne_lpp", "fields": [field]})
    assert values["level"]["value"] == 150
    if values["level"]["unit"] == "m":
        raise KnownIssueError(values)


@mark_known_issue("an f32 field is rounded to 7 digits before scale and add")
def test_float_keeps_its_precision(station):
    field = {"name": "volume", "offset": 0, "type": "f32be", "add": -12_345_000}
    values = decode_payload(station, struct.pack(">f", 12_345_678), {"fields": [field]})
    if values["volume"]["value"] == 680:
        raise KnownIssueError(values)
    assert values["volume"]["value"] == 678
