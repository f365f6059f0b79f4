"""The fields that a serializer hides from a type's schema. The node cannot check their values, but it judges a release."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any


def hidden_fields(written: dict[str, Any], read: dict[str, Any]) -> list[str]:
    """Takes a type's schemas for writing and for reading. A path that ends in a dot is of a field that is dropped."""
    shown, taken = dict(_paths(written, written, "")), dict(_paths(read, read, ""))
    opaque = [path for path, part in shown.items() if "properties" not in part and part.get("type") in (None, "object")]
    hidden = [path for path in taken.keys() - shown.keys() if path.startswith(tuple(opaque)) and path[-1] != "]"]
    return sorted(hidden + [f"{path}." for path, part in shown.items() if "x-dropped" in part]) if hidden else []


def _paths(root: Any, part: Any, path: str, within: tuple[str, ...] = ()) -> Iterator[tuple[str, dict[str, Any]]]:
    if not isinstance(part, dict) or part.get("$ref") in within or part == {"type": "null"}:
        return
    if "$ref" in part:
        defined = root.get("$defs", {}).get(part["$ref"].removeprefix("#/$defs/"))
        yield from _paths(root, defined, path, (*within, part["$ref"]))
    elif "anyOf" in part:
        for case in part["anyOf"]:
            yield from _paths(root, case, path, within)
    else:
        yield path, part
        for name, field in part.get("properties", {}).items():
            yield from _paths(root, field, f"{path}.{name}", within)
        yield from _paths(root, part.get("items", part.get("additionalProperties")), f"{path}[]", within)
