"""What a node's disk holds at least, as far as the history has shown it."""

import sys
from dataclasses import dataclass, field


@dataclass
class Disk:
    epoch: int = 0
    revocation_times: dict[int, float] = field(default_factory=dict)
    inbox: list[int] = field(default_factory=list)
    read_times: dict[int, float] = field(default_factory=dict)  # By message.
    sources: set[int] = field(default_factory=set)
    report_ids: set[tuple[int, str]] = field(default_factory=set)  # Controller and message id.
    last_messages: dict[int, int] = field(default_factory=dict)
    outbox: list[int] = field(default_factory=list)  # Every reading, evicted or not.
    # Messages that were checked before a snapshot, and that the client reads again from it.
    restored: set[int] = field(default_factory=set)
    # It continues a snapshot that was restored after the node had run on an empty disk.
    is_abandoned: bool = False
    first_unread_index: int = sys.maxsize
