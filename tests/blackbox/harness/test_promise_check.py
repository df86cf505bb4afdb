"""A short run of the independent promise check in tests/promise_check."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

PROMISE_CHECK = Path(__file__).resolve().parents[2] / "promise_check"


def run_promise_check(*arguments):
    """Returns the summary. The violations go to stderr."""
    command = [sys.executable, PROMISE_CHECK, *map(str, arguments)]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=600).stdout)


def test_promises_hold_on_real_processes_and_fail_under_mutation(bin_directory, tmp_path):
    options = ["--bin-directory", bin_directory, "--duration-s", 25, "--power", "always_on"]
    summary = run_promise_check("run", tmp_path / "run", *options)
    assert summary["violations"] == {}
    assert summary["faults"].keys() >= {"kill", "pause", "partition", "revoke"}
    assert summary["faults"].keys() & {"copy", "image", "backup"}
    assert summary["events"].keys() >= {"ack", "retry", "altered_order", "coverage", "export"}
    assert summary["opening_count"] > 0
    results = run_promise_check("mutate", tmp_path / "run")
    assert results["undetected"] == []
    assert len(results["detected"]) > 2 * len(results["not_applicable"])


SEND = dict(t=1, event="send", node=2, destination=1, message=0, digest="aa", kind="reading")
SEND["message_id"] = "5f0c2a9be1d04477-0"
DELIVER = dict(t=2, event="deliver", node=1, source=2, message=0, digest="aa")
STANDBY_DELIVER = DELIVER | dict(node=4, standby=True)
ACK = dict(t=3, event="ack", node=2, destination=1, message=0)
ADOPTION = dict(t=12, event="epoch", node=2, epoch=1, key_id="01")
RESTART = dict(t=6, event="fault", action="restart", nodes=[1], disk="empty")
UNORDERED = DELIVER | {"event": "deliver_unordered"}
DISK_LOSS = RESTART | dict(t=0.5, nodes=[2])
RETRY = dict(t=30, event="retry", node=1, expected_id="a-1", message_id="a-1", duplicate=True)
THIEF_SEND = SEND | dict(t=14, node=3, message=1)
THIEF_DELIVER = DELIVER | dict(t=15, source=3, message=1)
READING_TO_THIEF = SEND | dict(t=13, destination=3, message=1)
COMMAND_TO_THIEF = READING_TO_THIEF | dict(node=1, kind="command")
REVOKE = dict(t=10, event="fault", action="revoke", nodes=[3])
REPLACE = REVOKE | {"pump_id": 1}
HELD_ACK = ACK | dict(t=15, destination=3, message=1)
THIEF_READ = DELIVER | dict(t=5, node=3, message=1)
UNORDERED_AT_SUCCESSOR = [READING_TO_THIEF | {"t": 4}, UNORDERED | dict(t=14, message=1)]
REFUSAL = SEND | dict(t=30, event="refuse", message=1, reason="storage_failure")
FILL_DISK = dict(t=29, event="fault", action="fill_disk", nodes=[2])
MOVE = dict(t=9, event="fault", action="assign", nodes=[2], pump_id=4)
LOCKOUT = dict(t=13, event="lockout", node=1, answer="Yes", complete=True, epoch=1, revoked=[3])
SUBMIT = REVOKE | dict(event="submit_reply", node=1, request_s=10, epoch=1, revoked=[3])
STORED = dict(t=10.5, event="stored_revocations", node=2, epoch=0, revoked=[])
INBOX_GAP = dict(t=5, event="inbox_gap", node=2, skipped_count=1)
LOST_COMMAND = SEND | dict(t=0.2, node=1, destination=2, message=1, kind="command")
READ_COMMANDS = [
    event | dict(message=message, message_id=f"a-{message}")
    for message in range(1, 121)
    for event in (LOST_COMMAND, DELIVER | dict(node=2, source=1), ACK | dict(node=1, destination=2))
]
INBOX = dict(t=9, event="inbox", node=2, is_pump=False)
LATER_PAUSE = [FILL_DISK | dict(t=t, action=name) for t, name in ((40, "pause"), (41, "resume"))]
VALID_HISTORY = [
    *(dict(t=0, event="epoch", node=node, epoch=0, key_id="00") for node in (1, 2, 3)),
    SEND,
    DELIVER,
    ACK,
    REVOKE,
    *(dict(t=11, event="revocation", node=node, revoked=[3]) for node in (1, 2)),
    ADOPTION | {"node": 1},
    ADOPTION,
    dict(t=200, event="next_hops", node=1, next_hops=[]),
]


def check_history(directory, removed, added, *options):
    """Returns the promises that a variant of VALID_HISTORY violates."""
    events = [event for event in VALID_HISTORY if event not in removed] + added
    events.sort(key=lambda event: event["t"])
    (directory / "history.jsonl").write_text("\n".join(map(json.dumps, events)))
    return run_promise_check("check", directory, *options)["violations"].keys()


def create_late_thief_read(disk_loss_s):
    """Both honest nodes lose their disks at `disk_loss_s`, and learn the revocation again."""
    return [
        READING_TO_THIEF | {"t": 5},
        THIEF_READ | {"t": 30},
        RESTART | dict(t=disk_loss_s, nodes=[1, 2]),
        *(dict(t=40, event="revocation", node=node, revoked=[3]) for node in (1, 2)),
        *(ADOPTION | dict(t=41, node=node) for node in (1, 2)),
    ]


@pytest.mark.parametrize(
    ("removed", "added", "expected"),
    [
        ([], [], set()),
        ([DELIVER], [DELIVER | {"t": 9}], {"acknowledged_stored"}),
        ([DELIVER], [DELIVER | {"digest": "bb"}], {"integrity"}),
        ([], [DELIVER], {"once_in_order"}),
        ([DELIVER], [STANDBY_DELIVER, DELIVER | {"t": 90}], set()),
        ([DELIVER], [STANDBY_DELIVER | {"t": 9}, DELIVER | {"t": 90}], {"acknowledged_stored"}),
        ([DELIVER], [UNORDERED], {"once_in_order"}),
        ([DELIVER], [UNORDERED, DISK_LOSS], {"once_in_order"}),
        ([DELIVER], [UNORDERED, DISK_LOSS, DISK_LOSS | dict(t=1.5, disk="keep")], set()),
        ([], [MOVE, UNORDERED | dict(t=20, node=4)], {"once_in_order"}),
        ([], [MOVE, DISK_LOSS | {"t": 15}, UNORDERED | dict(t=20, node=4)], set()),
        (
            [DELIVER, ACK],
            [MOVE, DISK_LOSS | {"t": 15}, UNORDERED | {"t": 20}, ACK | {"t": 21}],
            {"once_in_order"},
        ),
        ([ACK], [ACK | {"event": "fail"}], {"no_loss"}),
        ([], [*READ_COMMANDS, INBOX | {"messages": [*range(18, 121)]}], set()),
        ([], [*READ_COMMANDS, INBOX | {"messages": [*range(19, 121)]}], {"durability"}),
        ([ACK], [], {"traffic_flows"}),
        ([], [dict(t=5, event="inbox", node=1, is_pump=True, messages=[])], {"durability"}),
        ([], [INBOX_GAP], {"durability"}),
        ([], [DISK_LOSS, INBOX_GAP], {"false_alarm"}),
        ([], [DISK_LOSS, INBOX_GAP, LOST_COMMAND, LOST_COMMAND | {"event": "ack"}], set()),
        ([], [RESTART], {"R5"}),
        ([], [COMMAND_TO_THIEF], {"revoked_excluded"}),
        (
            [],
            [READING_TO_THIEF, DELIVER | dict(t=14, node=3, message=1)],
            {"revoked_excluded", "revoked_forwarded", "catch_up"},
        ),
        ([], [ADOPTION | dict(epoch=0, key_id="00"), ADOPTION], {"epoch_monotonic"}),
        ([], [ADOPTION | {"node": 3}], {"key_withheld"}),
        ([], [ADOPTION | {"key_id": "02"}], {"key_agreement"}),
        ([], [dict(t=9, event="revocation", node=1, revoked=[3])], {"orders_authentic"}),
        ([ADOPTION], [ADOPTION | {"t": 72}], {"adoption_deadline"}),
        ([], [READING_TO_THIEF], set()),
        ([], [READING_TO_THIEF | {"event": "refuse"}], {"traffic_flows"}),
        ([], [READING_TO_THIEF, HELD_ACK | {"event": "fail"}], {"no_loss"}),
        ([], [READING_TO_THIEF, HELD_ACK], {"revoked_excluded"}),
        ([REVOKE], [REPLACE, READING_TO_THIEF], {"traffic_flows"}),
        ([REVOKE], [REPLACE, READING_TO_THIEF, DELIVER | dict(t=14, message=1), HELD_ACK], set()),
        (
            [REVOKE],
            [
                READING_TO_THIEF | {"t": 4},
                DELIVER | dict(t=5, node=3, message=1),
                HELD_ACK | {"t": 6},
                REPLACE,
            ],
            {"R5"},
        ),
        (
            [],
            [
                dict(t=0, event="epoch", node=4, epoch=0, key_id="00"),
                dict(t=4, event="fault", action="partition", nodes=[4]),
                READING_TO_THIEF | {"t": 5},
                DELIVER | dict(t=30, node=3, message=1),
            ],
            {"revoked_forwarded"},
        ),
        ([REVOKE], [REPLACE, *UNORDERED_AT_SUCCESSOR, HELD_ACK], {"once_in_order"}),
        ([REVOKE], [REPLACE, *UNORDERED_AT_SUCCESSOR, THIEF_READ, HELD_ACK | {"t": 6}], set()),
        ([], create_late_thief_read(disk_loss_s=25), set()),
        ([], create_late_thief_read(disk_loss_s=35), {"revoked_forwarded"}),
        ([], [REFUSAL], {"traffic_flows"}),
        ([], [REFUSAL, FILL_DISK], set()),
        ([], [REFUSAL | dict(reason="internal", reply_s=40.5), *LATER_PAUSE], set()),
        ([], [REFUSAL | {"reason": "internal"}, *LATER_PAUSE], {"traffic_flows"}),
        ([], [REFUSAL | dict(t=5, reason="internal", reply_s=41), *LATER_PAUSE], {"traffic_flows"}),
        ([], [REFUSAL | dict(reason="outbox_full", queued_count=1000)], {"traffic_flows"}),
        ([], [LOCKOUT, SUBMIT | {"stored_by": [2]}], set()),
        ([], [LOCKOUT | {"t": 11.5}], {"lockout_true"}),
        ([], [SUBMIT | {"stored_by": [3]}], {"submit_confirmed"}),
        ([], [SUBMIT | {"stored_by": [2]}, STORED], {"submit_confirmed", "submit_survives"}),
        ([], [RETRY], set()),
        ([], [RETRY | {"message_id": "a-2"}], {"request_id"}),
        ([], [dict(t=9, event="altered_order", node=1, code=None)], {"orders_authentic"}),
        ([], [THIEF_SEND | dict(message=n, message_id="a-1") for n in (1, 2)], {"message_id"}),
        ([], [RESTART | {"t": 13}, DELIVER | {"t": 14}, THIEF_SEND, THIEF_DELIVER], {"catch_up"}),
    ],
)
def test_checker_reports_the_violated_promise(tmp_path, removed, added, expected):
    assert check_history(tmp_path, removed, added) == expected


@pytest.mark.parametrize(
    ("removed", "added", "expected"),
    [
        ([ACK, ADOPTION], [ADOPTION | {"t": 72}], set()),
        ([], [RESTART], {"R5"}),
        ([], [ADOPTION | {"key_id": "02"}], {"key_agreement"}),
        ([], [dict(t=10, event="submit_failure", node=1)], {"submit_available"}),
        ([], [LOCKOUT | {"complete": False}], {"lockout_completes"}),
    ],
)
def test_no_deadlines_skips_only_time_limits(tmp_path, removed, added, expected):
    assert check_history(tmp_path, [], added) == expected


def test_node_without_a_route_is_exempt_only_if_it_is_named(tmp_path):
    added = [dict(t=0, event="epoch", node=4, epoch=0, key_id="00"), SEND | dict(node=4, message=1)]
    expected = {"adoption_deadline", "key_agreement", "traffic_flows"}
    assert check_history(tmp_path, [], added) == expected
    assert check_history(tmp_path, [], added, "--disconnected", 4) == set()


def create_request(time_s, action, name, **fields):
    request = dict(t=time_s, reply_s=time_s + 0.01, event="valve_request", node=1, controller=2)
    request |= dict(action=action, request_id=name, command=f"2/{name}", duplicate=False)
    return request | fields


def create_report(time_s, request, state, position="unknown", **fields):
    command = dict(action=request["action"], duration_s=request.get("duration_s"), state=state)
    command |= dict(closed_by=None, late_outcome=None) | fields
    report = dict(t=time_s, reply_s=time_s, event="valve_report", node=1, controller=2, epoch=1)
    commands = {request["command"]: command}
    return report | dict(position=position, observed_s=time_s, version="v-1", commands=commands)


def create_sample(time_s, last_s, remaining_s=0):
    times = dict(t=time_s, reply_s=time_s, last_s=last_s)
    return times | dict(event="valve_sample", node=2, open=remaining_s > 0, remaining_s=remaining_s)


OPEN = create_request(20, "open", "a", duration_s=3600, expiry_s=30)
CONDITION = dict(if_version="v-1", condition="token", version_request_s=19, version_s=19)
OPEN_RETRY = OPEN | dict(t=40, reply_s=40, node=4, command="2/b")
CLOSE = create_request(30, "close", "c")
OPENING = create_sample(21, 30, remaining_s=3600)
CLOSED = create_sample(31, 40)
RERUN = [create_sample(41, 42, remaining_s=3600), create_sample(43, 200)]
OPEN_REPORT = create_report(22, OPEN, "applied", "open")
CLOSE_REPORT = create_report(32, CLOSE, "applied", "closed")
FINAL_REPORT = CLOSE_REPORT | dict(t=199, reply_s=199, observed_s=199, commands={})
OUTCOME = dict(t=199, event="valve_outcome", node=1, controller=2, command="2/a", state="applied")
VALVE_HISTORY = [OPEN, OPENING, OPEN_REPORT, CLOSE, CLOSED, CLOSE_REPORT, FINAL_REPORT, OUTCOME]
INBOX_ENTRY = dict(t=21, event="valve_run", node=2, message_id="a")
UNANSWERED = dict(t=50, event="valve_request", node=1, controller=2, action="close", request_id="e")
STANDBY_REFUSAL = create_request(50, "open", "e", node=4, reason="standby_only")
OWN_REVOCATION = [REVOKE | {"nodes": [2]}, dict(t=25, event="revocation", node=2, revoked=[2])]
CLOSED_BY = [create_report(33, OPEN, "applied", closed_by=name) for name in ("restart", "failsafe")]
PUMP_START = RESTART | dict(t=31, disk="keep")
EARLIER_MOVES = [MOVE | {"t": -200}, MOVE | dict(t=-150, pump_id=1)]
EARLY_END = [OPENING | {"last_s": 23}, create_sample(24, 25)]
CONTROLLER_BOOT = RESTART | dict(t=20.5, nodes=[2], disk="keep")
LATER_CLOSE = create_request(42, "close", "d", node=4)
LOST_CONTROLLER_DISK = [RESTART | dict(t=35, nodes=[2]), *RERUN, LATER_CLOSE]


@pytest.mark.parametrize(
    ("removed", "added", "expected"),
    [
        ([], [], set()),
        ([], [OPEN_RETRY, *RERUN, LATER_CLOSE], {"V1"}),
        ([], [OPEN_RETRY, *LOST_CONTROLLER_DISK], set()),
        (
            [OPEN],
            [OPEN | CONDITION, OPEN_RETRY | CONDITION, *LOST_CONTROLLER_DISK],
            {"V1", "V2", "valve_version"},
        ),
        (
            [OPENING, CLOSED],
            [OPENING | {"last_s": 33}, CLOSED | {"t": 34}],
            {"V2", "valve_position"},
        ),
        ([OPEN_REPORT], [create_report(31, OPEN, "cancelled")], {"V3"}),
        ([OPEN_REPORT, OPENING], [create_report(31, OPEN, "cancelled")], set()),
        (
            [OPEN_REPORT, OPENING],
            [create_report(31, OPEN, "expired"), INBOX_ENTRY],
            {"V3", "valve_outcome"},
        ),
        ([OUTCOME], [OUTCOME | {"state": "queued"}], {"V4"}),
        ([OUTCOME], [OUTCOME | {"state": "absent"}], {"V4"}),
        ([CLOSE_REPORT], [create_report(150, CLOSE, "applied")], {"V4"}),
        ([], [CONTROLLER_BOOT], {"valve_barrier"}),
        ([OPEN_REPORT, OPENING], [CONTROLLER_BOOT, create_report(22, OPEN, "cancelled")], set()),
        *(
            (
                [OPEN_REPORT, OPENING],
                [CONTROLLER_BOOT, create_report(22, OPEN, state)],
                {"valve_outcome"},
            )
            for state in ("expired", "refused", "duplicate")
        ),
        ([OPEN_REPORT, OPENING], [create_report(22, OPEN, "cancelled")], {"valve_outcome"}),
        ([OPEN_REPORT, OPENING], [create_report(22, OPEN, "expired")], {"valve_outcome"}),
        ([OPEN_REPORT], [create_report(22, OPEN, "unknown")], {"valve_outcome"}),
        ([OPENING], [], {"valve_outcome"}),
        ([CLOSE_REPORT], [create_report(32, CLOSE, "expired")], {"valve_outcome"}),
        ([], [create_report(23, OPEN, "unknown")], {"valve_final"}),
        ([CLOSE_REPORT], [PUMP_START, create_report(32, CLOSE, "cancelled")], {"valve_outcome"}),
        ([CLOSE_REPORT], [PUMP_START, create_report(32, CLOSE, "refused")], {"valve_outcome"}),
        (
            [CLOSE_REPORT],
            [*EARLIER_MOVES, RESTART | {"t": 15}, create_report(32, CLOSE, "refused")],
            {"valve_outcome", "R5"},
        ),
        ([OPENING], [*EARLY_END, PUMP_START | {"t": 23}], {"valve_open"}),
        ([OPENING], [*EARLY_END, PUMP_START | {"t": 21.5}], set()),
        ([], [OPEN | dict(t=19, request_id="z", action="cancel")], {"message_id"}),
        ([], [INBOX_ENTRY | dict(node=3, source=1)], {"revoked_forwarded"}),
        ([], CLOSED_BY, {"valve_final"}),
        (
            [OPEN],
            [OPEN | CONDITION | {"reason": "version_conflict"}],
            {"valve_closed", "valve_outcome", "valve_version"},
        ),
        ([OPEN], [OPEN | {"expiry_s": 0.5}], {"valve_closed"}),
        ([], OWN_REVOCATION, {"valve_closed"}),
        ([OPENING], EARLY_END, {"valve_open"}),
        ([], [FINAL_REPORT | dict(t=25, reply_s=25, observed_s=20)], {"valve_position"}),
        ([FINAL_REPORT], [FINAL_REPORT | {"position": "open"}], {"valve_position"}),
        ([FINAL_REPORT], [FINAL_REPORT | {"position": "unknown"}], {"valve_position"}),
        ([], [MOVE | {"t": 40}], {"valve_position"}),
        ([FINAL_REPORT], [MOVE | {"t": 40}, FINAL_REPORT | {"position": "unknown"}], set()),
        ([], [CLOSE | dict(t=50, command="2/e")], {"request_id"}),
        ([], [create_request(50, "close", "e", reason="outbox_full")], {"traffic_flows"}),
        ([], [STANDBY_REFUSAL], set()),
        ([], [STANDBY_REFUSAL | {"node": 1}], {"traffic_flows"}),
        ([], [STANDBY_REFUSAL | {"action": "close"}], {"traffic_flows"}),
        ([], [UNANSWERED], {"availability"}),
    ],
)
def test_checker_reports_the_violated_valve_promise(tmp_path, removed, added, expected):
    added = [event for event in VALVE_HISTORY if event not in removed] + added
    assert check_history(tmp_path, [], added) == expected


def create_coverage(state, time_s=8, is_final=False, **fields):
    interval = dict(state=state, stream="5f0c2a9be1d04477", first_sequence=0, message_count=1)
    interval |= dict(from_s=None, to_s=None, holder=1, alarm=None) | fields
    answer = dict(t=time_s, request_s=time_s, event="coverage", node=1, is_final=is_final)
    return answer | {"controllers": {"2": [interval]}}


BOTH_DISKS_LOST = RESTART | {"nodes": [1, 2]}
UNVERIFIED_ALARM = create_coverage("unverified", alarm="readings_unverified")
ROW = dict(controller=2, message=0, digest="aa", sent_s=1, received_s=2)
EXPORT = dict(t=199, event="export", pumps=[1], backups=[], rows=[ROW])
READER = dict(t=199, event="cursor_reader", node=1, has_boot=True, messages=[0])


@pytest.mark.parametrize(
    ("removed", "added", "expected"),
    [
        ([], [create_coverage("complete", is_final=True), EXPORT, READER], set()),
        ([], [BOTH_DISKS_LOST, create_coverage("complete")], {"R1"}),
        (
            [],
            [BOTH_DISKS_LOST, create_coverage("complete", first_sequence=9, from_s=-5, to_s=5)],
            {"R1"},
        ),
        ([], [BOTH_DISKS_LOST, create_coverage("missing", alarm="readings_lost")], set()),
        ([], [DISK_LOSS, create_coverage("missing")], {"R2"}),
        ([], [BOTH_DISKS_LOST, create_coverage("missing", message_count=4)], {"R2"}),
        ([ACK], [ACK | {"receiver": 4}], {"acknowledged_stored"}),
        ([], [create_coverage("pending", is_final=True)], {"R5", "coverage_stored"}),
        ([], [create_coverage("unverified", is_final=True, stream=None)], {"coverage_stored"}),
        ([], [create_coverage("elsewhere", holder=4)], {"coverage_holder"}),
        (
            [],
            [RESTART | {"nodes": [4]}, create_coverage("elsewhere", holder=4)],
            {"coverage_holder"},
        ),
        ([], [UNVERIFIED_ALARM], {"false_alarm"}),
        ([], [RESTART, DELIVER | {"t": 7}, UNVERIFIED_ALARM], {"false_alarm"}),
        ([], [BOTH_DISKS_LOST, create_coverage("missing", message_count=2)], {"R2"}),
        ([], [RESTART, create_coverage("unverified", is_final=True)], {"R5", "loss_reported"}),
        (
            [],
            [RESTART, create_coverage("missing", is_final=True, alarm="readings_lost")],
            {"R5", "false_alarm"},
        ),
        ([ACK], [ACK | {"receiver": 1}, MOVE, DELIVER | dict(t=15, node=4)], {"reading_copied"}),
        ([ACK, DELIVER], [ACK | {"receiver": 4}, STANDBY_DELIVER, DELIVER | {"t": 15}], set()),
        (
            [],
            [RESTART | {"nodes": [3]}, READING_TO_THIEF | dict(node=4, t=4), UNVERIFIED_ALARM],
            {"false_alarm"},
        ),
        ([], [READER | {"messages": []}], {"cursor"}),
        ([], [EXPORT | {"rows": []}], {"export"}),
        ([], [EXPORT | {"rows": [ROW, ROW]}], {"export"}),
        ([], [EXPORT | {"rows": [ROW | {"digest": "bb"}]}], {"export"}),
        ([], [EXPORT | {"rows": [ROW | {"sent_s": -5}]}], {"send_time"}),
    ],
)
def test_checker_reports_the_violated_reading_promise(tmp_path, removed, added, expected):
    assert check_history(tmp_path, removed, added) == expected


def create_program_sample(node, time_s, last_s, remaining_s=0):
    return create_sample(time_s, last_s, remaining_s) | dict(event="program_sample", node=node)


def create_run(*results, time_s=130):
    """One batch from 20 s to 120 s, with controller 2 and then controller 4."""
    batch = dict(start_s=20, end_s=120, step=1, results=list(zip((2, 4), results)))
    return dict(t=time_s, request_s=time_s, event="program_run", node=1, program="a") | {
        "batches": [batch]
    }


PROGRAM = dict(t=15, event="program_set", node=1, program="a", start_s=20, max_open=2)
PROGRAM["steps"] = [["North", 100]]
WATERING = create_program_sample(2, 21, 109, remaining_s=88)
WATERED = create_program_sample(2, 109.1, 200)
RUN = create_run("watered")
WATERING_ROW = dict(controller=2, opened_s=21, closed_s=109, is_exact=True)
IRRIGATION = dict(t=199, event="irrigation_export", rows=[WATERING_ROW])
PROGRAM_HISTORY = [PROGRAM, create_program_sample(2, 0, 20.9), WATERING, WATERED, RUN, IRRIGATION]
PROGRAM_CLOSE = dict(t=50, reply_s=50, applied_s=51, event="program_close", node=1, controller=2)
PROGRAM_ALARM = dict(t=199, event="alarms", node=1, codes=["program_incomplete"])
SECOND_WATERING = [create_program_sample(2, 111, 118, 7), create_program_sample(2, 118.1, 200)]
LATE_WATERING = [create_program_sample(2, 0, 40), create_program_sample(2, 40.1, 109, 68.9)]
PUMP_LOSS = RESTART | dict(t=185, nodes=[1])
LATE_PUMP_LOSS = PUMP_LOSS | {"t": 195}
EARLY_PUMP_LOSS = RESTART | dict(t=0.5, nodes=[1])
STATION_START = dict(t=50, event="station_start", node=1)
CONTROLLER_PAUSE = [fault | {"t": fault["t"] - 15} for fault in LATER_PAUSE]
QUEUED_CLOSE = dict(t=30, reply_s=30, event="program_close", node=1, controller=2)
OTHER_WATERING = [WATERING | {"node": 4}, WATERED | {"node": 4}]


@pytest.mark.parametrize(
    ("removed", "added", "expected"),
    [
        ([], [], set()),
        ([WATERING], [WATERING | {"remaining_s": 100}], {"P1", "program_result"}),
        (
            [PROGRAM, RUN, IRRIGATION],
            [PROGRAM | {"max_open": 1}, create_run("watered", "watered"), *OTHER_WATERING],
            {"P2", "program_timetable"},
        ),
        ([WATERED, IRRIGATION], [WATERED | {"last_s": 110}, *SECOND_WATERING], {"P3"}),
        ([], [PROGRAM_CLOSE], {"P4"}),
        ([], [PROGRAM_CLOSE | {"reason": "standby_only"}], set()),
        ([PROGRAM], [PROGRAM | {"start_s": 19}], {"program_timetable"}),
        ([RUN], [create_run("missed")], {"program_result", "program_waters"}),
        ([RUN], [create_run("overridden")], {"program_result", "program_waters"}),
        ([RUN], [create_run("watered", "watered")], {"program_result"}),
        ([], [create_run("unknown", time_s=125)], {"program_result"}),
        ([RUN], [create_run("unknown")], {"program_result", "program_waters"}),
        ([RUN], [create_run("unknown"), STATION_START], {"program_result"}),
        ([RUN], [create_run("interrupted"), STATION_START], {"program_result"}),
        ([RUN], [create_run("interrupted"), RESTART | dict(t=50, nodes=[2], disk="keep")], set()),
        (PROGRAM_HISTORY[1:], [*LATE_WATERING, QUEUED_CLOSE, create_run("overridden")], {"P4"}),
        (
            PROGRAM_HISTORY[1:],
            [*LATE_WATERING, QUEUED_CLOSE, create_run("overridden"), *CONTROLLER_PAUSE],
            set(),
        ),
        (PROGRAM_HISTORY[1:], [create_run("missed"), PUMP_LOSS], {"program_waters", "R5"}),
        ([RUN], [create_run("unknown", time_s=190), PUMP_LOSS], {"R5"}),
        ([RUN], [create_run("open", time_s=190), PUMP_LOSS], {"program_result", "R5"}),
        ([RUN], [create_run("open", time_s=190), LATE_PUMP_LOSS], {"program_result", "R5"}),
        ([RUN], [create_run("open", time_s=50), LATE_PUMP_LOSS], {"program_result", "R5"}),
        ([], [PROGRAM_ALARM, EARLY_PUMP_LOSS], {"program_alarm"}),
        (
            [IRRIGATION],
            [IRRIGATION | {"rows": []}, MOVE | {"nodes": [5]}, PUMP_LOSS | {"nodes": [4]}],
            {"irrigation_export"},
        ),
        ([RUN], [create_run("unknown"), RESTART | dict(t=50, nodes=[2], disk="keep")], set()),
        ([], [RESTART | dict(t=20.5, nodes=[1], disk="empty")], {"P4", "R5"}),
        ([], [PROGRAM_ALARM], {"program_alarm"}),
        ([IRRIGATION], [IRRIGATION | {"rows": []}], {"irrigation_export"}),
        (
            [IRRIGATION],
            [IRRIGATION | {"rows": [WATERING_ROW | {"closed_s": 115}]}],
            {"irrigation_export"},
        ),
    ],
)
def test_checker_reports_the_violated_program_promise(tmp_path, removed, added, expected):
    added = [event for event in PROGRAM_HISTORY if event not in removed] + added
    assert check_history(tmp_path, [], added) == expected


def create_outage(node, start_s, end_s, actions=("pause", "resume")):
    faults = zip((start_s, end_s), actions)
    return [FILL_DISK | dict(t=time_s, action=action, nodes=[node]) for time_s, action in faults]


SECOND_PUMP = MOVE | dict(t=-200, nodes=[5])
STANDBY_RESTART = RESTART | dict(t=22, nodes=[4], disk="keep")
PARTITION = ("partition", "heal")


@pytest.mark.parametrize(
    ("added", "is_excused"),
    [
        ([SECOND_PUMP], False),
        ([SECOND_PUMP, STANDBY_RESTART], True),
        ([SECOND_PUMP, STANDBY_RESTART | {"t": 5}], False),
        ([SECOND_PUMP, *create_outage(4, 24, 90)], True),
        ([SECOND_PUMP, *create_outage(4, 115, 116)], False),
        ([SECOND_PUMP, *create_outage(4, -50, 22)], False),
        ([SECOND_PUMP, *create_outage(6, 24, 90, PARTITION)], True),
        ([SECOND_PUMP, *create_outage(6, 24, 30, PARTITION)], False),
        (create_outage(6, 110, 170, PARTITION), False),
        ([SECOND_PUMP | {"t": 22}], True),
    ],
)
def test_checker_excuses_a_dry_valve_only_without_standby_proof(tmp_path, added, is_excused):
    """Controller 2 restarts in the first step, and stays dry in the second."""
    run = create_run(time_s=199)
    run["batches"] = [
        dict(start_s=20, end_s=100, step=1, results=[]),
        dict(start_s=100, end_s=120, step=2, results=[(2, "interrupted")]),
    ]
    events = [PROGRAM | {"steps": [["South", 80], ["North", 20]]}, run, PROGRAM_ALARM, *added]
    events += [create_program_sample(2, 0, 200), RESTART | dict(t=25, nodes=[2], disk="keep")]
    # The revocation of VALID_HISTORY would be an order around the run's start.
    removed = [event for event in VALID_HISTORY if 10 <= event["t"] <= 12]
    assert check_history(tmp_path, removed, events) == (set() if is_excused else {"program_waters"})


IMAGE = dict(t=20, event="update_file", kind="image", serial=1, version="v1", digest="aa")
ACTIVATION = dict(t=21, event="update_file", kind="activation", serial=2, image=1, nodes=[2])
INSTALLATION = dict(t=35, end_s=36, event="installation", node=2, version="v1", digest="aa")
RUNNING = dict(t=37, request_s=37, event="update_status", node=2, state="running")
RUNNING |= dict(serial=1, stored_bytes=9000, activation=2)
STAGED = RUNNING | dict(t=40, request_s=40, state="staged")
UPDATE_HISTORY = [IMAGE, ACTIVATION, INSTALLATION, RUNNING]


@pytest.mark.parametrize(
    ("removed", "added", "expected"),
    [
        ([], [], set()),
        ([], [INSTALLATION | dict(t=50, digest="bb")], {"update_authentic"}),
        ([ACTIVATION], [ACTIVATION | {"nodes": [1]}], {"update_selected"}),
        ([ACTIVATION], [ACTIVATION | {"t": 30}], {"update_selected"}),
        ([], [create_sample(30, 40, remaining_s=3600)], {"update_valve", "valve_closed"}),
        ([], [INSTALLATION | {"t": 50}], {"update_once"}),
        ([], [STAGED], {"update_durable"}),
        ([], [RESTART | dict(t=38, nodes=[2]), STAGED, INSTALLATION | {"t": 50}], set()),
        ([INSTALLATION], [], {"update_state"}),
        ([RUNNING], [RUNNING | {"state": "failed"}], {"update_state"}),
        ([], [STAGED | {"node": 3}], {"update_withheld"}),
    ],
)
def test_checker_reports_the_violated_update_promise(tmp_path, removed, added, expected):
    added = [event for event in UPDATE_HISTORY if event not in removed] + added
    assert check_history(tmp_path, [], added) == expected
