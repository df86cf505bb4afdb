"""Issues of `restore`. Each test states the behaviour that the system lacks."""

from station.test_restore_command import restore_from
from station.test_restore_contents import list_programs, run_program_command, stop_nodes
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import RELAY


@mark_known_issue("the deletion of a program has no time that `restore` could compare")
def test_later_backup_deletes_a_program_of_an_earlier_one(station, tmp_path):
    station.update_site(RELAY, block="North")
    run_program_command(station, "set", "dawn", "--start", "05:00", "--step", "North:1m")
    station.run_command("backup", tmp_path / "earlier")
    run_program_command(station, "delete", "dawn")
    station.run_command("backup", tmp_path / "later")
    stop_nodes(station)
    station.erase_directory()
    restore_from(station, tmp_path / "earlier")
    assert list_programs(station.directory).keys() == {"dawn"}
    restore_from(station, tmp_path / "later")
    if list_programs(station.directory):
        raise KnownIssueError("the deleted program remains")
