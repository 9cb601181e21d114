"""Rewrites the tables at the end of docs/internals/messages.md from the types in the source.

With --check it changes nothing, and fails if they are out of date.
"""

import re
import sys
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).parent.parent
PAGE = ROOT / "docs/internals/messages.md"
HEADING = "## Tables\n"
FIRST = ["Request", "Notice"]
# Other pages send readers here for these kinds' meanings. The rest are left to the source.
EXPLAINED = ["Refusal"]
DEFINITION = re.compile(
    r"((?:^///.*\n)*)#\[derive\([^)]*Encode[^)]*\)\]\n((?:#\[.*\n)*)(?:pub\S* )?(\w+) (\w+) \{\n((?:.*\n)*?)\}",
    re.MULTILINE,
)
MEMBER = re.compile(
    r"((?:^ +///.*\n)*)(?:^ +#\[\w+.*\n)*?^( +)#\[(?:cbor\()?n\((\d+)\)(.*)\n +(?:pub\S* )?(.*)",
    re.MULTILINE,
)
NAMES = {
    r"u\d+|usize|BlockIndex|ChannelIndex|LayerIndex|LinkIndex|EdgeId|Generation|TitleNumber": "integer",
    r"bool": "boolean",
    r"LayerSet": "layers",
    r"String|Name|Product": "text",
    r"ObjectId|ChannelId|RelayKey|StudioId|Secret|GraceProof": "bytes",
    r"Duration|FleetTime|Time": "time",
    r"IpAddr": "address",
    r"SocketAddr": "endpoint",
}


class Row(NamedTuple):
    name: str
    fields: list[str]
    meaning: str


def prose(comment: str) -> str:
    text = " ".join(line.strip().removeprefix("/// ") for line in comment.splitlines())
    return re.sub(r"\[(.*?)\](\(.*?\))?", r"\1", text)


def type_name(rust: str) -> str:
    rust = re.sub(r"Box<(.*)>", r"\1", rust.rstrip(","))
    rust = re.sub(r"\[(.*);.*\]", r"Vec<\1>", rust)
    rust = re.sub(r"BTreeMap<u\d+, u\d+>", "map of integers", rust)
    rust = re.sub(r"Range<\w+>", "range", rust)
    rust = re.sub(r"Option<(.*)>", r"\1?", rust)
    rust = re.sub(r"Vec<(.*)>", r"array of \1", rust).replace("(", "[").replace(")", "]")
    for pattern, name in NAMES.items():
        rust = re.sub(rf"\b({pattern})\b", name, rust)
    return rust


def field(number: str, options: str, line: str) -> str:
    name, rust = line.split(": ", 1)
    held = "bytes" if "minicbor::bytes" in options else type_name(rust)
    optional = "?" if re.search(r"\b(default|skip_if)\b", options) else ""
    return f"{number} `{name}`: {held}{optional}"


def kinds(body: str) -> list[Row]:
    found: list[Row] = []
    for comment, indent, number, options, line in MEMBER.findall(body):
        if len(indent) == 4:
            name = re.split(r"\W", line)[0]
            only = re.search(r"\(#\[n\(0\)\] (.*)\),", line)
            found.append(Row(f"{number} `{name}`", [f"0: {type_name(only[1])}"] if only else [], prose(comment)))
        else:
            found[-1].fields.append(field(number, options, line))
    return found


def table(heading: str, rows: list[Row]) -> str:
    lines = (f"| {row.name} | {'; '.join(row.fields)} |\n" for row in rows)
    return f"| {heading} | Fields |\n|---|---|\n" + "".join(lines)


def listing(name: str, rows: list[Row]) -> str:
    """An enum's kinds."""
    if name in EXPLAINED:
        return "| Kind | Meaning |\n|---|---|\n" + "".join(f"| {row.name} | {row.meaning} |\n" for row in rows)
    if any(row.fields for row in rows):
        return table("Kind", rows)
    return ", ".join(row.name for row in rows) + ".\n"


def tables() -> str:
    """The two kinds of message, and every type that they lead to."""
    definitions = {
        found[3]: (f"../../{path.relative_to(ROOT)}", *found)
        for path in ROOT.glob("crates/tidecast-wire/src/**/*.rs")
        for found in DEFINITION.findall(path.read_text())
    }
    definitions["Layout"] = definitions.pop("LayoutFields")
    names, text = list(FIRST), HEADING
    structs: list[Row] = []
    for name in names:
        source, comment, attributes, keyword, _, body = definitions[name]
        if keyword == "enum":
            rows = kinds(body)
            text += f"\n### {name}\n\n{prose(comment)} [Source]({source}).\n\n{listing(name, rows)}"
        else:
            form = "" if "cbor" in attributes else ", an array of its fields in order"
            fields = [field(number, options, line) for _, _, number, options, line in MEMBER.findall(body)]
            rows = [Row(f"[`{name}`]({source}){form}", fields, prose(comment))]
            structs += rows
        used = re.findall(r"\b[A-Z]\w+", " ".join(each for row in rows for each in row.fields))
        names += [other for other in dict.fromkeys(used) if other not in names]
    return f"{text}\n### Other types\n\n{table('Type', structs)}"


if __name__ == "__main__":
    page = PAGE.read_text()
    fresh = page[: page.index(HEADING)] + tables()
    if "--check" not in sys.argv:
        PAGE.write_text(fresh)
    elif fresh != page:
        sys.exit("docs/internals/messages.md is out of date: run scripts/message_tables.py")
