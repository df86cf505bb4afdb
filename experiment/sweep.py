"""Simulates one scenario under several `[radio.schedule]` settings and prints one row per run.

Usage: sweep.py SCENARIO SEEDS SETTINGS...
SEEDS is a comma-separated list. Each SETTINGS is a list such as `interval_s=0.1,window_s=0.002`.
"""

import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAM = Path(__file__).parent.parent / "build/release/bin/fieldmesh"


def format_report(report):
    current = report["energy"]["mean_current_ma"]
    readings = report["readings"]
    rotations = " ".join(
        f"{entry['trigger']}={entry['adoption_s']['p99']:.2f}/{entry['adoption_s']['max']:.2f}"
        f"/{entry['max_hop_count']}"
        for entry in report["rotations"]
    )
    frames = report["radio"]["frames_by_type"]
    return (
        f"current={current['p50']:.3f}/{current['p99']:.3f} {rotations}"
        f" reading={readings['latency_s']['p50']:.2f}/{readings['latency_s']['p99']:.2f}"
        f" command={report['commands']['latency_s']['p99']:.2f} refused={readings['refused']}"
        f" formation={report['formation_s']} violations={report['violation_counts']}"
        f" wall={report['wall_time_s']:.0f} kiloframes="
        + ",".join(f"{name}:{count // 1000}" for name, count in frames.items() if count >= 1000)
    )


def run_simulation(scenario, seed, settings):
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "scenario.toml")
        path.write_text(scenario + "\n[radio.schedule]\n" + settings.replace(",", "\n") + "\n")
        command = ["timeout", "120", PROGRAM, "sim", path, "--seed", seed, "--output", directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if Path(directory, "report.json").exists():
            row = format_report(json.loads(Path(directory, "report.json").read_text()))
        else:
            row = f"exit_code={result.returncode} {result.stderr[-200:]!r}"
        print(f"{settings} seed={seed} {row}", flush=True)


def main():
    scenario = Path(sys.argv[1]).read_text()
    runs = [(seed, settings) for settings in sys.argv[3:] for seed in sys.argv[2].split(",")]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda run: run_simulation(scenario, *run), runs))


if __name__ == "__main__":
    main()
