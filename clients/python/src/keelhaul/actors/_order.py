"""One order for the parts of JSON whose order is not kept."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from pydantic_core import to_json

Sorter = Callable[[Any], Any]


def sorter(schema: Any, definitions: dict[str, Any], *, sets: bool) -> Sorter | None:
    """Returns what sorts the dictionaries in JSON of a schema, and perhaps its sets, or None if it has none.

    The node sorts dictionaries in the same way, and leaves alone what is declared as any JSON.
    """
    if not isinstance(schema, dict):
        return None
    if "$ref" in schema:
        others = dict(definitions)  # which ends a type that contains itself
        return sorter(others.pop(schema["$ref"].removeprefix("#/$defs/"), None), others, sets=sets)

    def inner(part: Any) -> Sorter | None:
        return sorter(part, definitions, sets=sets)

    if "anyOf" in schema:
        cases = [case for case in schema["anyOf"] if case != {"type": "null"}]
        present = inner(cases[0]) if len(cases) == 1 else None
        return present and (lambda value: None if value is None else present(value))
    if "properties" in schema:
        fields = {name: sort for name, part in schema["properties"].items() if (sort := inner(part))}
        return (lambda value: {k: fields.get(k, _as_is)(v) for k, v in value.items()}) if fields else None
    each = inner(schema.get("items") or schema.get("additionalProperties")) or _as_is
    if schema.get("type") == "object":
        return lambda value: {key: each(value[key]) for key in sorted(value)}
    if sets and schema.get("uniqueItems"):
        return lambda value: sorted(map(each, value), key=to_json)
    return None if each is _as_is else lambda value: [each(item) for item in value]


def sort_defaults(schema: dict[str, Any]) -> None:
    """A set's order differs between processes, and every worker must declare the same."""
    definitions = schema.get("$defs", {})
    for part in (schema, *definitions.values()):
        for field in part.get("properties", {}).values():
            sort = sorter(field, definitions, sets=True)
            if sort and "default" in field:
                try:
                    field["default"] = sort(field["default"])
                except (AttributeError, TypeError):
                    pass  # It does not fit its type, as the node will say.


def _as_is(value: Any) -> Any:
    return value
