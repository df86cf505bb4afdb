"""An update's progress in the API and the console."""

from contextlib import closing

from support.browser import Browser
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until
from support.update_files import UpdateSigner


def test_stragglers_are_listed_until_they_report(station, local_mesh, run_fieldmesh, run_on_node):
    station.update_site(LEAF, site="Long Acre")
    station.start_server()
    assert station.get_json("firmware")["image"] is None
    image = UpdateSigner(run_fieldmesh, local_mesh).sign_image(b"code", "box")
    run_on_node(PUMP, "firmware", "stage", image)
    wait_until(lambda: station.get_json("firmware")["counts"].get("not_applicable"))
    progress = station.get_json("firmware")
    assert progress["counts"] == {"not_applicable": 1, "unreported": 2}
    assert [entry["id"] for entry in progress["stragglers"]] == [LEAF, THIEF]
    table = station.get_json("controllers")
    (relay,) = (dict(zip(table["columns"], row)) for row in table["rows"] if row[0] == RELAY)
    assert relay["diagnostics"]["firmware"]["serial"] == progress["image"]["serial"]

    with closing(Browser()) as browser:
        browser.driver.get(station.url)
        browser.wait_for_text("#firmware-heading", "Update to 2.0")
        browser.wait_for_text("#firmware-stragglers", "Long Acre")
        local_mesh.start_nodes(LEAF)
        browser.wait_for_text("#firmware-stragglers-heading", "Stragglers (1)")
        assert browser.read_errors() == []
