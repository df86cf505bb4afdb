"""What one benchmark case consists of."""

import dataclasses
import enum
import json
import re
from pathlib import Path

from bench.figures import VIOLATIONS, Figure

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
SCENARIO_DIRECTORY = REPOSITORY_ROOT / "scenarios"


class Command(enum.Enum):
    SIM = ("sim",)
    CLUSTER = ("cluster", "run")
    LIFETIME = ("lifetime",)
    CAMPAIGN = ("sim", "--random")


@dataclasses.dataclass(frozen=True)
class Case:
    name: str
    figures: tuple[Figure, ...]
    # A file in scenarios/, without its extension. The default is `name`.
    scenario_name: str | None = None
    # New values for keys that occur once in that file.
    overrides: tuple[tuple[str, object], ...] = ()
    command: Command = Command.SIM
    arguments: tuple[str, ...] = ()
    # The case whose report of the same seed the figures get as report["control"].
    control_name: str | None = None
    max_seed_count: int | None = None
    # For figures that depend on the host's speed.
    runs_alone: bool = False

    def list_figures(self) -> tuple[Figure, ...]:
        is_one_checked_run = self.command in (Command.SIM, Command.CLUSTER)
        return (*self.figures, VIOLATIONS) if is_one_checked_run else self.figures

    def render_scenario(self) -> str:
        path = SCENARIO_DIRECTORY / f"{self.scenario_name or self.name}.toml"
        text = path.read_text()
        for key, value in self.overrides:
            text, match_count = re.subn(f"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", text)
            if match_count != 1:
                raise ValueError(f"{path} sets {key} {match_count} times; expected once")
        return text
