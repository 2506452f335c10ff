#!/usr/bin/env python3
"""Reads the planted bugs, and plants them all in a copy of the project. README.md has the format.

plant.py check           every bug's text is found exactly once
plant.py tree FOLDER     make or update the copy
plant.py rows [REVISION] a line for each bug and test; only those touched since a revision, if given
"""

import os
import re
import subprocess
import sys
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from difflib import SequenceMatcher
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUGS = ROOT / "testing/plant/bugs"
NOT_COPIED = {".git", ".local", "target", "__pycache__"}
TOKEN = re.compile(
    r"""//.*|b?"(?:\\[\s\S]|[^\\"])*"|b?'(?:\\.|[^\\'])'|'?\w+(?:\.\d\w*)?"""
    r"""|&&|\|\||::|->|=>|\.\.=?|<<=?|>>=?|[-+*/%^&|=!<>]=|\S"""
)


@dataclass(frozen=True)
class Edit:
    file: str
    old: str
    new: str


@dataclass(frozen=True)
class Bug:
    name: str
    tests: list[str]
    edits: list[Edit]


@dataclass(frozen=True, order=True)
class Splice:
    """Replaces `start:end` of a file as it is in the project. `rank` orders those at one place."""

    start: int
    end: int
    rank: tuple[int, int]
    text: str
    bug: str


class BugError(Exception):
    pass


def load() -> list[Bug]:
    bugs = []
    for path in sorted(BUGS.glob("*/*.toml")):
        try:
            fields = tomllib.loads(path.read_text())
            bugs.append(Bug(path.stem, fields["tests"], [Edit(**it) for it in fields["edit"]]))
        except (tomllib.TOMLDecodeError, KeyError, TypeError) as error:
            raise BugError(f"{path.relative_to(ROOT)} is not a bug: {error!r}") from error
    return bugs


def tokens(text: str) -> list[re.Match[str]]:
    return [it for it in TOKEN.finditer(text) if not it[0].startswith("//")]


@cache
def source(file: str) -> tuple[list[re.Match[str]], list[str]]:
    found = tokens((ROOT / file).read_text()) if (ROOT / file).is_file() else []
    return found, [it[0] for it in found]


def places(file: str, old: list[str]) -> list[int]:
    words = source(file)[1]
    return [at for at, it in enumerate(words) if it == old[0] and words[at : at + len(old)] == old]


def splices(bug: str, edit: Edit) -> Iterator[Splice]:
    """Only the tokens that differ are touched, so that several bugs can share a line."""
    text = edit.new.replace("PLANTED", f'holdfast_plant::planted("{bug}")')
    old, new = [it[0] for it in tokens(edit.old)], tokens(text)
    found = places(edit.file, old) if old else []
    if len(found) != 1:
        raise BugError(f"{bug}: its old text is in {edit.file} {len(found)} times, and not once")
    there = source(edit.file)[0][found[0] : found[0] + len(old)]
    matcher = SequenceMatcher(None, old, [it[0] for it in new], autojunk=False)
    changes = [it[1:] for it in matcher.get_opcodes() if it[0] != "equal"]
    starts = [it.start() for it in there] + [source(edit.file)[0][found[0] + len(old)].start()]
    width = starts[changes[-1][1]] - starts[changes[0][0]] if changes else 0
    for a, b, c, d in changes:
        added = text[new[c].start() : new[d - 1].end()] if c < d else ""
        depth = sum(map(added.count, "({")) - sum(map(added.count, ")}"))
        # Brackets close from the inside out, and open from the outside in.
        rank = (1, -width) if depth > 0 else (0, width)
        yield Splice(starts[a], there[b - 1].end() if a < b else starts[a], rank, added, bug)


def planted(bugs: list[Bug]) -> dict[str, str]:
    """The new text of each file that has a bug."""
    errors, names = [], set()
    by_file: dict[str, list[Splice]] = defaultdict(list)
    for bug in bugs:
        if bug.name in names:
            errors.append(f"{bug.name}: two bugs have this name")
        if not bug.tests or not any("PLANTED" in it.new for it in bug.edits):
            errors.append(f"{bug.name}: it needs a test, and PLANTED in its new text")
        names.add(bug.name)
        for edit in bug.edits:
            try:
                by_file[edit.file] += splices(bug.name, edit)
            except BugError as error:
                errors.append(str(error))
    texts = {}
    for file, all_splices in by_file.items():
        if not all_splices:
            continue
        text, parts, done, last = (ROOT / file).read_text(), [], 0, ""
        for it in sorted(all_splices):
            if it.start < done:
                errors.append(f"{it.bug}: it changes text in {file} that {last} replaces")
            parts += [text[done : it.start], it.text]
            done, last = it.end, it.bug
        texts[file] = " ".join([*parts, text[done:]])
    if errors:
        raise BugError("\n".join([*errors, "testing/plant/README.md says how to mend a bug."]))
    return texts


def files(top: Path) -> Iterator[str]:
    for folder, folders, names in os.walk(top):
        folders[:] = set(folders) - NOT_COPIED
        yield from (str(Path(folder, it).relative_to(top)) for it in set(names) - NOT_COPIED)


def update(tree: Path, texts: dict[str, str]) -> None:
    """Writes only the files that differ, so that cargo builds no more than it must."""
    wanted = set(files(ROOT))
    for file in set(files(tree)) - wanted:
        (tree / file).unlink()
    for file in wanted:
        data = texts[file].encode() if file in texts else (ROOT / file).read_bytes()
        if file.endswith("/Cargo.toml") and file != "testing/plant/Cargo.toml":
            data = data.replace(b"\n[dependencies]", b"\n[dependencies]\nholdfast-plant.workspace = true")
        copy = tree / file
        if not copy.exists() or copy.read_bytes() != data:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(data)
            copy.chmod((ROOT / file).stat().st_mode)


def touched(bugs: list[Bug], revision: str) -> list[Bug]:
    """Those whose own file has changed, or a file that they edit, or one that names their test."""
    diff = ["git", "-C", str(ROOT), "diff", "--name-only", "--diff-filter=d", "--merge-base", revision]
    changed = set(subprocess.run(diff, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines())
    stems = {Path(it).stem for it in changed if it.startswith("testing/plant/bugs/")}
    code = "".join((ROOT / it).read_text() for it in changed if it.endswith(".rs"))
    tests = " ".join(re.findall(r"#\[test\][^{]*?fn (\w+)", code))
    return [
        bug
        for bug in bugs
        if bug.name in stems
        or any(it.file in changed for it in bug.edits)
        or any((it.split()[1].split("::")[-1] or it) in tests for it in bug.tests)
    ]


def main() -> None:
    match sys.argv[1:]:
        case ["check"]:
            planted(load())
        case ["tree", folder]:
            update(Path(folder), planted(load()))
        case ["rows", *revision]:
            for bug in touched(load(), revision[0]) if revision else load():
                for test in bug.tests:
                    print(bug.name, test)
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    try:
        main()
    except BugError as failure:
        sys.exit(str(failure))
