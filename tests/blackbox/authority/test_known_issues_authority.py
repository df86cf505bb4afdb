"""Issues of the authority. Each test states the behaviour that the system lacks."""

import json

from authority import test_duty_key
from support.known_issues import KnownIssueError, mark_known_issue

offline_farm = test_duty_key.offline_farm

ORDER_ID_COUNT = 8192


@mark_known_issue("retired duty keys reserve room for orders that the authority cannot know")
def test_revocation_fits_beside_retired_duty_keys(offline_farm):
    for index in range(5):
        offline_farm.sign_order(f"authority delegate {index}.key --limit 25")
    for index in range(8):
        # The ids of consecutive orders interleave, so they pack no better than random ones.
        ids = range(1000 + index, 1000 + 36 * ORDER_ID_COUNT, 36)
        (offline_farm.directory / "ids.txt").write_text("\n".join(map(str, ids)))
        try:
            offline_farm.sign_order("revoke --allow-unknown --file ids.txt")
        except AssertionError as error:
            if "nodes have no room" not in str(error):
                raise
            raise KnownIssueError(f"refused after {index * ORDER_ID_COUNT} ids") from error


@mark_known_issue("after another command, a repeated rotation looks like a new one")
def test_late_repetition_of_a_rotation_has_its_pending_ids(offline_farm):
    for command in ("revoke 12 13 --yes", "authority withdraw 12", "rotate", "standby --none -y"):
        offline_farm.run_command(command)
    if 13 not in json.loads(offline_farm.run_command("rotate --json").stdout)["listed_ids"]:
        raise KnownIssueError("only the output of the first rotation revokes id 13")


@mark_known_issue("a site is continued only by the edit that installs its new controller")
def test_site_continues_if_the_revoked_row_is_deleted_later(offline_farm):
    offline_farm.sign_order("revoke Ford")
    roster = test_duty_key.ROSTER + "40,controller,Ford,180,30,1\n"
    for text in (roster, roster.replace("12,controller,Ford,180,30,1\n", "")):
        (offline_farm.directory / "roster.csv").write_text(text)
        offline_farm.run_command("provision roster.csv")
    sites = json.loads((offline_farm.directory / "identities/sites.json").read_text())["sites"]
    if sum(site["site"] == "Ford" for site in sites) != 1:
        raise KnownIssueError("two sites have the name Ford")
