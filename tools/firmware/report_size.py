"""Reports the code and RAM size of a Cortex-M4 image, and fails if either is over its limit."""

import argparse
import linecache
import re
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

CODE_LIMIT_BYTES = 384 * 1024
RAM_LIMIT_BYTES = 176 * 1024
# An allowance for frames outside the call graph: drivers and libc.
PLATFORM_STACK_BYTES = 4 * 1024
RADIO_HANDLER = "handle_radio_interrupt"

NODE_PATTERN = re.compile(r'node: { title: "(.+?)" label: "(.+?)\\n.*\\n(\d+) bytes')
EDGE_PATTERN = re.compile(r'edge: { sourcename: "(.+?)" targetname: "(.+?)"(?: label: "(.+?)")?')
CALLED_NAME_PATTERN = re.compile(r"(\w+)\(")


@dataclass(frozen=True)
class StackFrame:
    symbol: str
    size_bytes: int


def sum_frame_bytes(frames: list[StackFrame]) -> int:
    return sum(frame.size_bytes for frame in frames)


class CallGraph:
    """The output of GCC's -fcallgraph-info=su.

    A virtual call is assumed to reach every function of the image whose name is called on its
    source line.
    """

    def __init__(self, image: Path) -> None:
        build_directory = image.parent.parent
        command = ["arm-none-eabi-nm", "--format=just-symbols", str(image)]
        linked_symbols = set(subprocess.check_output(command, text=True).split())
        text = "".join(path.read_text() for path in sorted(build_directory.rglob("*.ci")))
        self._frames: dict[str, StackFrame] = {}
        self._callees: dict[str, set[str]] = defaultdict(set)
        self._deepest_stacks: dict[str, list[StackFrame]] = {}
        symbols_by_name = defaultdict(set)
        for symbol, signature, size in NODE_PATTERN.findall(text):
            frame = StackFrame(symbol.rpartition(":")[2], int(size))
            if frame.symbol not in linked_symbols:
                continue
            self._frames[symbol] = frame
            for name in CALLED_NAME_PATTERN.findall(signature)[:1]:
                symbols_by_name[name].add(symbol)
        for caller, callee, location in EDGE_PATTERN.findall(text):
            if callee != "__indirect_call":
                # Callers name a constructor by its alias C1; its frame is listed under C2.
                self._callees[caller] |= {callee, re.sub("C1(?=[EI])", "C2", callee)}
            elif location:
                path, line_number, _ = location.split(":")
                line = linecache.getline(str(build_directory / path), int(line_number))
                for name in CALLED_NAME_PATTERN.findall(line):
                    self._callees[caller] |= symbols_by_name[name]

    def find_deepest_stack(self, *roots: str) -> list[StackFrame]:
        """Without `roots`, starts from every function, because some calls go through pointers."""
        return max(map(self._find_deepest_stack_from, roots or self._frames), key=sum_frame_bytes)

    def _find_deepest_stack_from(self, symbol: str) -> list[StackFrame]:
        if symbol in self._frames and symbol not in self._deepest_stacks:
            self._deepest_stacks[symbol] = []  # Ends the cycles that matching by name creates.
            callee_stacks = map(self._find_deepest_stack_from, sorted(self._callees[symbol]))
            deepest: list[StackFrame] = max(callee_stacks, key=sum_frame_bytes, default=[])
            self._deepest_stacks[symbol] = [self._frames[symbol], *deepest]
        return self._deepest_stacks.get(symbol, [])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image", type=Path, help="an ELF file in the build directory's bin")
    image = parser.parse_args().image

    command = ["arm-none-eabi-size", image]
    size_row = subprocess.check_output(command, text=True).splitlines()[1]
    text_bytes, data_bytes, bss_bytes = map(int, size_row.split()[:3])
    graph = CallGraph(image)
    stack = graph.find_deepest_stack() + graph.find_deepest_stack(RADIO_HANDLER)
    code_bytes = text_bytes + data_bytes
    ram_bytes = data_bytes + bss_bytes + sum_frame_bytes(stack) + PLATFORM_STACK_BYTES

    print("Deepest call chain (bytes):")
    for frame in stack:
        name = subprocess.check_output(["c++filt", "--no-params", frame.symbol], text=True).strip()
        print(f"{frame.size_bytes:8}  {name[:90]}")
    print("Totals (bytes):")
    print(f"{data_bytes + bss_bytes:8}  static RAM")
    print(f"{sum_frame_bytes(stack):8}  stack of the main loop and a radio interrupt")
    print(f"{PLATFORM_STACK_BYTES:8}  platform stack allowance")
    print(f"{ram_bytes:8}  RAM, limit {RAM_LIMIT_BYTES}")
    print(f"{code_bytes:8}  code, limit {CODE_LIMIT_BYTES}")
    if ram_bytes > RAM_LIMIT_BYTES or code_bytes > CODE_LIMIT_BYTES:
        print("error: the firmware image exceeds a size limit", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
