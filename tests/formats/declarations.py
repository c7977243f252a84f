"""Reads from C++ source what is stored or sent: each field's number, and each enumerator's and alternative's position.

`python3 declarations.py SRC` prints the lines of released.txt for the release whose src/ folder that is."""
from __future__ import annotations

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# From the name of a type, with its namespace, and a number or position, to what is declared there.
Declarations = dict[tuple[str, int], str]

END = "(end)"  # follows the fields of a packed struct, which can take no more
_NOISE = re.compile(r'R"\(.*?\)"|"(?:\\.|[^"\\\n])*"|(?<!\w)\'(?:\\.|[^\'\\])\'|//[^\n]*|/\*.*?\*/|^#(?:\\\n|[^\n])*',
                    re.S | re.M)
_SCOPE = re.compile(r"\b(namespace|struct|class|enum class|enum) ([\w:]+)(?: final)?(?: : [^()]*)?$|\bnamespace$")
_FIELD = re.compile(r"([\w:]+(?:<.*>)?) (\w+)(?: = (.*)|(\{.*\}))?")


def _statements(text: str) -> Iterator[tuple[str, str | None]]:
    """Each statement of a scope. For a namespace, a type or a function, that is its head and its body."""
    start = depth = opened = 0
    for mark in re.finditer(r"[{};]", text):
        if mark[0] == "{":
            opened, depth = mark.start() if depth == 0 else opened, depth + 1
            continue
        depth -= mark[0] == "}"
        if depth > 0:
            continue
        head = text[start:opened if mark[0] == "}" else mark.start()]
        head = re.sub(r"^(public|private|protected): ", "", " ".join(head.split()))
        if mark[0] == ";":
            yield head, None
        elif _SCOPE.search(head) or "(" in head.partition(" = ")[0]:
            yield head, text[opened + 1:mark.start()]
        else:
            continue
        start = mark.end()


class _Reader:
    def __init__(self) -> None:
        self.structs: dict[str, dict[int, str]] = {}
        self.others: dict[str, dict[int, str]] = {}  # enums and aliases, which count only if they are stored
        self.bases: dict[str, list[str]] = {}

    def read(self, text: str, scope: list[str]) -> None:
        fields = {}
        for head, body in _statements(text):
            inner = _SCOPE.search(head)
            if body is not None and inner:
                names = [name for name in (inner[2] or "").split("::") if name not in ("", "hollowmere", "frozen")]
                if (inner[1] or "").startswith("enum"):
                    items = [" ".join(item.split()) for item in body.split(",") if item.strip()]
                    self.others["::".join(scope + names)] = dict(enumerate(items))
                else:
                    self.read(body, scope + names)
            elif alias := re.fullmatch(r"using (\w+) = (.*)", head):
                self.read_alias("::".join(scope + [alias[1]]), alias[2])
            elif tags := re.fullmatch(r"(?:FROZEN_)?TAGS\((.*)\)", head):
                numbered = re.findall(r"(\w+) = (\d+)", tags[1])
                self.structs["::".join(scope)] = {int(number): fields[name] for name, number in numbered}
            elif bases := re.fullmatch(r"TAGS_OF_BASES\((.*)\)", head):
                self.bases["::".join(scope)] = ["::".join(scope[:-1] + [base]) for base in bases[1].split(", ")]
            elif re.fullmatch(r"(FROZEN_)?PACKED_FIELDS", head):
                self.structs["::".join(scope)] = dict(enumerate([*fields.values(), END]))
            elif body is None and (field := _FIELD.fullmatch(head)):
                kind, name, default = field[1], field[2], field[3] or field[4]
                if kind.startswith("std::variant<"):
                    self.read_alias("::".join(scope + [name]), kind)
                    kind = "std::variant"
                fields[name] = f"{kind} {name}" + (f" = {default}" if default else "")

    def read_alias(self, name: str, kind: str) -> None:
        variant = re.fullmatch(r"std::variant<(.*)>", kind)
        self.others[name] = dict(enumerate(f"or {one}" for one in variant[1].split(", "))) if variant else {0: kind}

    def find(self, word: str, user: str) -> str | None:
        """The type that a word means inside another, by the rules of C++."""
        scope = user.split("::")
        names = ("::".join(scope[:depth] + [word]) for depth in range(len(scope), -1, -1))
        return next((name for name in names if name in self.structs or name in self.others), None)

    def types_in(self, name: str, items: dict[int, str]) -> list[str]:
        found = (self.find(word, name) for item in items.values() for word in re.findall(r"[\w:]+", item))
        return [one for one in found if one]

    def stored(self) -> Declarations:
        for name, bases in self.bases.items():
            self.structs[name] = {number: field for base in bases for number, field in self.structs[base].items()}
        types = dict(self.structs)
        # These are whole messages, so no struct names them.
        types |= {name: items for name, items in self.others.items() if items and items[0].startswith("or ")
                  and 3 * sum(one in self.structs for one in self.types_in(name, items)) > 2 * len(items)}
        unvisited = list(types)
        while unvisited:
            name = unvisited.pop()
            for used in self.types_in(name, types[name]):
                if used not in types:
                    types[used] = self.others[used]
                    unvisited.append(used)
        return {(name, number): item for name, items in types.items() for number, item in items.items()}


def declared_by(sources: list[str]) -> Declarations:
    reader = _Reader()
    for source in sources:
        reader.read(_NOISE.sub(lambda noise: "" if noise[0][0] in "/#" else '""', source), [])
    return reader.stored()


def declared_in(folder: Path) -> Declarations:
    texts = {path: path.read_text(encoding="utf-8") for path in sorted(folder.rglob("*")) if path.is_file()}
    return declared_by([text for path, text in texts.items()
                        if path.suffix == ".h" or "TAGS(" in text or "PACKED_FIELDS" in text])


if __name__ == "__main__":
    for (type_name, position), declaration in sorted(declared_in(Path(sys.argv[1])).items()):
        print(type_name, position, declaration)
