"""Writes a man page for each program and subcommand, from the output of its --help."""

import argparse
import gzip
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

EXIT_STATUSES = [("0", "Success"), ("1", "The operation failed"), ("2", "Bad input")]
ROFF_ESCAPES = {"\\": r"\e", "-": r"\-", "'": r"\(aq", "`": r"\(ga"}

# CLI11 indents a term by 2 columns and its description by 30, on the next line after a long term.
DESCRIPTION_COLUMN = 30


@dataclass
class Help:
    description: str
    usage: str
    sections: dict[str, list[tuple[str, str]]]
    footer: list[str]

    def list_subcommands(self) -> list[str]:
        """A group of subcommands or of options may have any heading."""
        groups = [entries for heading, entries in self.sections.items() if heading != "Positionals"]
        return [term for entries in groups for term, _ in entries if not term.startswith("-")]


def read_output(*command: str | Path) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, encoding="utf-8", check=True).stdout


def parse_entry(entry: str) -> tuple[str, str]:
    """Returns the term and the description of an option or subcommand."""
    first_line, _, continuation = entry.partition("\n")
    term_end = len(first_line) if continuation.strip() else DESCRIPTION_COLUMN
    return entry[:term_end].strip(), " ".join(entry[term_end:].split())


def parse_help(text: str) -> Help:
    description, remainder = text.split("\nUsage: ", 1)
    usage, *blocks = re.split(r"\n{2,}", remainder.strip())
    result = Help(description, usage, sections={}, footer=[])
    for block in blocks:
        heading, *entries = re.split(r"\n(?=  \S)", block)
        if heading.endswith(":") and entries:
            result.sections[heading[:-1]] = [parse_entry(entry) for entry in entries]
        else:
            result.footer.append(block)
    return result


def escape_roff(text: str) -> str:
    escaped = "".join(ROFF_ESCAPES.get(character, character) for character in text)
    return re.sub(r"^\.", r"\\&.", escaped, flags=re.MULTILINE)


def format_page(name: str, version: str, help_text: Help, related_names: list[str]) -> str:
    summary, *details = help_text.description.splitlines()
    lines = [f'.TH {name.upper()} 1 "" "{version}" "Fieldmesh Manual"', ".nh", ".ad l"]
    lines += [".SH NAME", escape_roff(f"{name} - {summary}")]
    lines += [".SH SYNOPSIS", escape_roff(help_text.usage)]
    if paragraphs := details + help_text.footer:
        lines += [".SH DESCRIPTION", "\n.PP\n".join(map(escape_roff, paragraphs))]
    for heading, entries in (help_text.sections | {"Exit status": EXIT_STATUSES}).items():
        lines.append(f".SH {heading.upper()}")
        for term, description in entries:
            lines += [".TP", rf"\fB{escape_roff(term)}\fR", escape_roff(description)]
    references = [rf"\fB{escape_roff(related_name)}\fR(1)" for related_name in related_names]
    lines += [".SH SEE ALSO", ",\n".join(references)]
    return "\n".join(lines) + "\n"


def write_pages(
    output_directory: Path, program: Path, subcommands: list[str], related_names: list[str]
) -> None:
    """Writes the page of `program subcommands...`, and recursively those of its subcommands."""
    name = "-".join([program.name, *subcommands])
    version = read_output(program, "--version").strip()
    help_text = parse_help(read_output(program, *subcommands, "--help"))
    children = help_text.list_subcommands()
    child_names = [f"{name}-{child}" for child in children]
    page = format_page(name, version, help_text, related_names + child_names)
    (output_directory / f"{name}.1.gz").write_bytes(gzip.compress(page.encode(), mtime=0))
    for child in children:
        write_pages(output_directory, program, [*subcommands, child], [name])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("programs", type=Path, nargs="+")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    for program in options.programs:
        other_names = [other.name for other in options.programs if other != program]
        write_pages(options.output_directory, program, [], other_names)


if __name__ == "__main__":
    main()
