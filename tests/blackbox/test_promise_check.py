"""A short run of the independent promise check in tests/audit/promise_check."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

PROMISE_CHECK = Path(__file__).resolve().parents[1] / "audit/promise_check"


def run_promise_check(*arguments):
    """Returns the summary. The violations go to stderr."""
    command = [sys.executable, PROMISE_CHECK, *map(str, arguments)]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=600).stdout)


def test_promises_hold_on_real_processes(bin_directory, tmp_path):
    options = ["--node-count", 22, "--duration-s", 20, "--power", "always_on"]
    summary = run_promise_check("run", tmp_path / "run", "--bin-directory", bin_directory, *options)
    assert summary["violations"] == {}
    assert summary["faults"].keys() >= {"kill", "pause", "empty", "partition", "revoke"}
    assert summary["events"].keys() >= {"ack", "valve_deliver", "retry", "altered_order"}
    assert summary["events"]["valve_report"] > 0


SEND = dict(t=1, event="send", node=2, destination=1, message=0, digest="aa", kind="reading")
DELIVER = dict(t=2, event="deliver", node=1, source=2, message=0, digest="aa")
ACK = dict(t=3, event="ack", node=2, destination=1, message=0)
ADOPTION = dict(t=12, event="epoch", node=2, epoch=1, key_id="01")
SAMPLE = dict(t=22, event="valve_sample", node=2, reply_s=22, open=True, remaining_s=9)
RESTART = dict(t=6, event="fault", action="restart", nodes=[1], disk="empty")
UNORDERED = DELIVER | {"event": "deliver_unordered"}
DISK_LOSS = RESTART | dict(t=0.5, nodes=[2])
VALVE_OPEN = dict(controller=2, command="a", action="open", duration_s=10, expires_s=25)
UNCONFIRMED = dict(VALVE_OPEN, t=21.5, event="valve_command", node=1, command=None, expires_s=50)
UNCONFIRMED_READ = dict(t=39, event="valve_deliver", node=2, command="b")
PUMP_RESTART = RESTART | dict(t=21.6, disk="keep")
LATE_SAMPLE = SAMPLE | dict(t=40, reply_s=40)
RETRY = dict(t=30, event="retry", node=1, expected_id="a-1", message_id="a-1", duplicate=True)
THIEF_SEND = SEND | dict(t=14, node=3, message=1)
THIEF_DELIVER = DELIVER | dict(t=15, source=3, message=1)
READING_TO_THIEF = SEND | dict(t=13, destination=3, message=1)
COMMAND_TO_THIEF = READING_TO_THIEF | dict(node=1, kind="command")
COMMAND_READ = dict(t=21, event="valve_deliver", node=2, command="a", command_id="a-1")
OPEN = dict(t=20, event="valve_command", node=1, **VALVE_OPEN)
OPEN_READ = dict(t=21, event="valve_deliver", node=2, command="a")
OUTCOME = dict(t=200, event="valve_outcome", node=1, command="a", state="applied")
CANCELLED = OUTCOME | {"state": "cancelled"}
EXPIRED = OUTCOME | {"state": "expired"}
OUTAGE = [
    dict(t=19, event="fault", action="kill", nodes=[2]),
    dict(t=20.9, event="fault", action="restart", nodes=[2], disk="keep"),
]
PAUSE = dict(t=20.1, event="fault", action="pause", nodes=[2])
RESUME = PAUSE | dict(t=20.2, action="resume")
REVOKE = dict(t=10, event="fault", action="revoke", nodes=[3])
REPLACE = REVOKE | {"pump_id": 1}
HELD_ACK = ACK | dict(t=15, destination=3, message=1)
THIEF_READ = DELIVER | dict(t=5, node=3, message=1)
UNORDERED_AT_SUCCESSOR = [READING_TO_THIEF | {"t": 4}, UNORDERED | dict(t=14, message=1)]
REFUSAL = SEND | dict(t=30, event="refuse", message=1, reason="storage_failure")
FILL_DISK = dict(t=29, event="fault", action="fill_disk", nodes=[2])
POSITION = dict(t=23, event="valve_position", node=1, controller=2, position="open")
RUN = OPEN_READ | {"has_opened": True}
REPORT = POSITION | dict(event="valve_report", reply_s=23, epoch=1, commands={})
EARLIER_REPORT = REPORT | dict(t=15, reply_s=15, position="closed")
UNKNOWN_REPORT = REPORT | dict(
    t=20.2, reply_s=20.2, position="unknown", commands={"a": ["unknown", None]}
)
WITHOUT_CONTACT = [SEND, DELIVER, ACK, SAMPLE, OUTCOME]
APPLIED_REPORT = REPORT | {"commands": {"a": ["applied", "duration"]}}
RESTART_REPORT = REPORT | {"commands": {"a": ["applied", "restart"]}}
SNAPSHOT = dict(t=24, event="fault", action="snapshot", nodes=[2])
RESTORE = RESTART | dict(t=28, nodes=[2], disk="snapshot")
PUMP_RESTORE = [SNAPSHOT | dict(t=18, nodes=[1]), RESTART | dict(t=19, disk="snapshot")]
LATER_START = RESTART | dict(t=20.5, disk="keep")
MOVE = dict(t=9, event="fault", action="assign", nodes=[2], pump_id=4)
LOAN = [MOVE, MOVE | dict(t=21, pump_id=1)]
UNSTORED_CLOSE = [
    OPEN | dict(t=23, command="c", action="close"),
    REPORT | dict(t=24, reply_s=24, position="unknown", commands={"c": ["applied", None]}),
    OUTCOME | dict(command="c"),
]
ADOPTED_MOVE = [MOVE | {"t": 24}, ADOPTION | {"t": 24.5}]
LATE_MOVE = [MOVE | {"t": 30}, ADOPTION | {"t": 30.5}]
PUMP_KILL = OUTAGE[0] | dict(t=24.5, nodes=[1])
UNKNOWN = OUTCOME | {"state": "unknown"}
CLOSED_SAMPLE = SAMPLE | dict(t=25, reply_s=25, open=False, remaining_s=0)
OPEN_SAMPLE = CLOSED_SAMPLE | dict(open=True, remaining_s=6)
FOREIGN_CLOSE = [
    OPEN | dict(t=15, node=4, command="c", action="close"),
    OPEN_READ | dict(t=16, command="c"),
    OUTCOME | dict(node=4, command="c"),
]
LOCKOUT = dict(t=13, event="lockout", node=1, answer="Yes", complete=True, epoch=1, revoked=[3])
SUBMIT = REVOKE | dict(event="submit_reply", node=1, request_s=10, epoch=1, revoked=[3])
STORED = dict(t=10.5, event="stored_revocations", node=2, epoch=0, revoked=[])
VALID_HISTORY = [
    *(dict(t=0, event="epoch", node=node, epoch=0, key_id="00") for node in (1, 2, 3)),
    SEND,
    DELIVER,
    ACK,
    REVOKE,
    *(dict(t=11, event="revocation", node=node, revoked=[3]) for node in (1, 2)),
    ADOPTION | {"node": 1},
    ADOPTION,
    OPEN,
    OPEN_READ,
    SAMPLE,
    OUTCOME,
]


def check_history(directory, removed, added, *options):
    """Returns the promises that a variant of VALID_HISTORY violates."""
    events = [event for event in VALID_HISTORY if event not in removed] + added
    events.sort(key=lambda event: event["t"])
    (directory / "history.jsonl").write_text("\n".join(map(json.dumps, events)))
    return run_promise_check("check", directory, *options)["violations"].keys()


def create_close(time_s, read_s, state="applied"):
    return [
        OPEN | dict(t=time_s, command="c", action="close"),
        OPEN_READ | dict(t=read_s, command="c"),
        OUTCOME | dict(command="c", state=state),
    ]


def create_outage(time_s):
    return [OUTAGE[0] | {"t": time_s}, OUTAGE[1] | {"t": time_s + 0.4}]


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
        ([DELIVER], [UNORDERED], {"once_in_order"}),
        ([DELIVER], [UNORDERED, DISK_LOSS], {"once_in_order"}),
        ([DELIVER], [UNORDERED, DISK_LOSS, DISK_LOSS | dict(t=1.5, disk="keep")], set()),
        ([ACK], [ACK | {"event": "fail"}], {"no_loss"}),
        ([ACK], [], {"traffic_flows"}),
        ([], [dict(t=5, event="inbox", node=1, is_pump=True, messages=[])], {"durability"}),
        ([], [RESTART], {"pump_refill"}),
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
        ([], [SAMPLE | dict(t=27, reply_s=27)], {"valve_closed"}),
        ([SAMPLE], [SAMPLE | {"open": False}], {"valve_open"}),
        ([], [UNCONFIRMED], {"valve_outcome"}),
        ([], [UNCONFIRMED, PUMP_RESTART, UNCONFIRMED_READ, LATE_SAMPLE], set()),
        ([], [UNCONFIRMED, PUMP_RESTART, LATE_SAMPLE], {"valve_closed"}),
        ([SAMPLE], [UNCONFIRMED, PUMP_RESTART, SAMPLE | {"open": False}], {"valve_open"}),
        ([SAMPLE, OUTCOME], [CANCELLED, *create_close(20.5, 23)], set()),
        ([OUTCOME], [CANCELLED, *create_close(20.5, 23)], {"valve_closed"}),
        ([SAMPLE, OUTCOME], [CANCELLED, *create_close(22, 23)], {"valve_outcome"}),
        ([SAMPLE, OUTCOME, OPEN_READ], [CANCELLED], {"valve_outcome"}),
        ([SAMPLE, OUTCOME, OPEN_READ], [CANCELLED, *create_close(150, 151)], {"valve_outcome"}),
        ([], [*OUTAGE, *create_close(20.5, 23)], {"valve_outcome"}),
        ([], create_close(23, 24, "expired"), {"valve_outcome"}),
        ([], create_close(23, 150), {"valve_outcome"}),
        ([SAMPLE, OUTCOME, OPEN_READ], [EXPIRED, OPEN_READ | {"t": 25}], set()),
        ([SAMPLE, OUTCOME], [EXPIRED], {"valve_outcome"}),
        ([OUTCOME, OPEN_READ], [EXPIRED, RUN, SNAPSHOT, RESTORE], {"valve_outcome"}),
        ([OUTCOME], [OUTCOME | {"state": "stored"}, SNAPSHOT, RESTORE], {"valve_outcome"}),
        ([OPEN_READ], [RUN, SNAPSHOT, RESTORE, RUN | {"t": 29}], set()),
        ([OPEN_READ], [SNAPSHOT | {"t": 15}, RUN, RESTORE, RUN | {"t": 29}], {"valve_once"}),
        ([], [APPLIED_REPORT, APPLIED_REPORT | {"t": 24}], set()),
        ([], [APPLIED_REPORT, REPORT | {"commands": {"a": ["unknown", None]}}], {"valve_final"}),
        ([], [APPLIED_REPORT, RESTART_REPORT], {"valve_final"}),
        (
            [],
            [REPORT | {"position": "closed"}, SAMPLE | dict(t=24, reply_s=24, remaining_s=7)],
            {"valve_position"},
        ),
        ([], [MOVE, POSITION | {"position": "unknown"}], set()),
        ([SAMPLE, OUTCOME, OPEN_READ], [MOVE, CANCELLED], {"valve_outcome"}),
        ([SAMPLE, OUTCOME, OPEN_READ], [*LOAN, ADOPTION | dict(t=22, node=1), CANCELLED], set()),
        ([SAMPLE, OUTCOME, OPEN_READ], [*LOAN, CANCELLED], {"valve_outcome"}),
        ([], [*UNSTORED_CLOSE, CLOSED_SAMPLE, *ADOPTED_MOVE], set()),
        ([], [*UNSTORED_CLOSE, OPEN_SAMPLE, *ADOPTED_MOVE], {"valve_outcome"}),
        ([], [*UNSTORED_CLOSE, LATE_SAMPLE | {"open": False}, *ADOPTED_MOVE], {"valve_outcome"}),
        ([], [*UNSTORED_CLOSE, CLOSED_SAMPLE], {"valve_outcome"}),
        ([], [*UNSTORED_CLOSE, CLOSED_SAMPLE, *LATE_MOVE], {"valve_outcome"}),
        (
            [],
            [*UNSTORED_CLOSE, CLOSED_SAMPLE, *LATE_MOVE, PUMP_KILL, PUMP_RESTART | {"t": 31}],
            set(),
        ),
        (
            [],
            [*UNSTORED_CLOSE, CLOSED_SAMPLE, *LATE_MOVE, PUMP_KILL, PUMP_RESTART | {"t": 27}],
            {"valve_outcome"},
        ),
        ([], [*UNSTORED_CLOSE, CLOSED_SAMPLE, MOVE | {"t": 40}], {"valve_outcome"}),
        ([], [*UNSTORED_CLOSE, CLOSED_SAMPLE, *LOAN, ADOPTED_MOVE[1]], {"valve_outcome"}),
        ([SAMPLE, OUTCOME], [CANCELLED, *PUMP_RESTORE, LATER_START], {"valve_outcome"}),
        ([SAMPLE, OUTCOME], [CANCELLED, LATER_START], {"valve_outcome"}),
        ([SAMPLE, OUTCOME], [UNKNOWN, *create_outage(20.5)], set()),
        ([SAMPLE, OUTCOME], [UNKNOWN, PAUSE, *create_outage(20.5)], set()),
        ([OUTCOME], [UNKNOWN, *create_outage(20.1)], {"valve_outcome"}),
        ([SAMPLE, OUTCOME], [UNKNOWN, PAUSE, RESUME, *create_outage(100)], {"valve_outcome"}),
        (
            [SAMPLE, OUTCOME, OPEN_READ],
            [UNKNOWN, *create_outage(20.1), OPEN_READ | {"t": 40}],
            {"valve_outcome"},
        ),
        ([SAMPLE, OUTCOME], [UNKNOWN, *create_outage(22)], {"valve_outcome"}),
        ([SAMPLE, OUTCOME], [UNKNOWN, *OUTAGE], {"valve_outcome"}),
        ([SAMPLE, OUTCOME], [*FOREIGN_CLOSE, *OUTAGE, CANCELLED], {"valve_outcome"}),
        ([SAMPLE, OUTCOME], [*FOREIGN_CLOSE, CANCELLED], {"valve_outcome"}),
        ([SAMPLE, OUTCOME], [MOVE | {"pump_id": 1}, *OUTAGE, CANCELLED], set()),
        ([SAMPLE, OUTCOME], [MOVE | {"pump_id": 1}, CANCELLED], {"valve_outcome"}),
        (
            [SAMPLE, OUTCOME],
            [MOVE | {"pump_id": 1}, EARLIER_REPORT, *OUTAGE, CANCELLED],
            {"valve_outcome"},
        ),
        (
            [SAMPLE, OUTCOME],
            [MOVE | {"pump_id": 1}, EARLIER_REPORT, LATER_START | {"t": 17}, *OUTAGE, CANCELLED],
            {"valve_outcome"},
        ),
        (
            [SAMPLE, OUTCOME],
            [MOVE | {"pump_id": 1}, EARLIER_REPORT, *PUMP_RESTORE, *OUTAGE, CANCELLED],
            set(),
        ),
        (WITHOUT_CONTACT, [UNKNOWN, LATER_START], set()),
        (WITHOUT_CONTACT, [UNKNOWN, LATER_START, EARLIER_REPORT], {"valve_outcome"}),
        (WITHOUT_CONTACT, [UNKNOWN, LATER_START, UNKNOWN_REPORT], {"valve_outcome"}),
        ([SAMPLE, OUTCOME], [UNKNOWN, LATER_START], {"valve_outcome"}),
        ([], [MOVE, POSITION], {"valve_position"}),
        ([], [MOVE, MOVE | {"pump_id": 1}, POSITION | {"position": "unknown"}], {"valve_position"}),
        ([SAMPLE, OUTCOME, OPEN], [EXPIRED, OPEN | {"expires_s": 320}], {"valve_outcome"}),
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
            {"pump_refill"},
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
        ([], [REFUSAL | dict(reason="outbox_full", queued_count=1000)], {"traffic_flows"}),
        ([], [POSITION, LOCKOUT, SUBMIT | {"stored_by": [2]}], set()),
        ([], [POSITION | {"position": "closed"}], {"valve_position"}),
        ([], [LOCKOUT | {"t": 11.5}], {"lockout_true"}),
        ([], [SUBMIT | {"stored_by": [3]}], {"submit_confirmed"}),
        ([], [SUBMIT | {"stored_by": [2]}, STORED], {"submit_confirmed", "submit_survives"}),
        ([], [RETRY], set()),
        ([], [RETRY | {"message_id": "a-2"}], {"request_id"}),
        ([], [dict(t=9, event="altered_order", node=1, code=None)], {"orders_authentic"}),
        ([], [THIEF_SEND | dict(message=n, message_id="a-1") for n in (1, 2)], {"message_id"}),
        ([], [COMMAND_READ, COMMAND_READ], {"once_in_order"}),
        ([], [RESTART | {"t": 13}, DELIVER | {"t": 14}, THIEF_SEND, THIEF_DELIVER], {"catch_up"}),
        (
            [],
            [
                dict(t=21.2, event="fault", action="revoke", nodes=[2]),
                dict(t=21.5, event="revocation", node=2, revoked=[2]),
            ],
            {"valve_closed"},
        ),
    ],
)
def test_checker_reports_the_violated_promise(tmp_path, removed, added, expected):
    assert check_history(tmp_path, removed, added) == expected


@pytest.mark.parametrize(
    ("removed", "added", "expected"),
    [
        ([ACK, ADOPTION], [ADOPTION | {"t": 72}], set()),
        ([], [RESTART], {"pump_refill"}),
        ([], [ADOPTION | {"key_id": "02"}], {"key_agreement"}),
        ([], [dict(t=10, event="submit_failure", node=1)], {"submit_available"}),
        ([], [LOCKOUT | {"complete": False}], {"lockout_completes"}),
    ],
)
def test_no_deadlines_skips_only_time_limits(tmp_path, removed, added, expected):
    assert check_history(tmp_path, removed, added, "--no-deadlines") == expected


def test_node_without_a_route_is_exempt_only_if_it_is_named(tmp_path):
    added = [dict(t=0, event="epoch", node=4, epoch=0, key_id="00"), SEND | dict(node=4, message=1)]
    expected = {"adoption_deadline", "key_agreement", "traffic_flows"}
    assert check_history(tmp_path, [], added) == expected
    assert check_history(tmp_path, [], added, "--disconnected", 4) == set()
