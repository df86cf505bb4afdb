"""Issues of a full order log. Each test states the behaviour that the system lacks."""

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
