"""The file that the run step writes for each run, and that the summary step reads."""

import dataclasses
import json
from collections import defaultdict
from pathlib import Path

from bench.figures import Report

FORMAT_VERSION = 1


@dataclasses.dataclass
class Result:
    case: str
    seed: int
    # SHA-256 of the program and of the scenario text.
    program_digest: str
    scenario_digest: str
    # A run that crashed or timed out has an error instead of a report.
    report: Report | None = None
    error: str | None = None
    version: int = FORMAT_VERSION


ResultsByCase = dict[str, list[Result]]


def write_result(path: Path, result: Result) -> None:
    temporary_path = path.with_suffix(".partial")
    temporary_path.write_text(json.dumps(dataclasses.asdict(result), separators=(",", ":")) + "\n")
    temporary_path.replace(path)


def read_result(path: Path) -> Result:
    try:
        result = Result(**json.loads(path.read_text()))
    except (TypeError, ValueError) as error:
        raise ValueError(f"{path} is not a benchmark result: {error}") from error
    if result.version != FORMAT_VERSION:
        raise ValueError(f"{path} has version {result.version}; expected {FORMAT_VERSION}")
    return result


def read_results(directories: list[Path]) -> ResultsByCase:
    """Searches `directories` recursively. Copies of one result count once."""
    results: ResultsByCase = defaultdict(list)
    for directory in directories:
        paths = sorted(directory.rglob("*.result.json"))
        if not paths:
            raise ValueError(f"{directory} contains no *.result.json file")
        for result in map(read_result, paths):
            if result not in results[result.case]:
                results[result.case].append(result)
    return dict(results)


def list_reports(results: list[Result]) -> list[Report]:
    return [result.report for result in results if result.report is not None]
