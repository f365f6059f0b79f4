"""The check of a load: has a value all that its JSON had?

What a program's own validator makes of a value is meant, as when it trims a text. What a type does by itself is not.
So where the two differ, the type is asked without the program's validators.
"""

from __future__ import annotations

import json
import re
from collections.abc import Iterable, Iterator
from datetime import datetime, time
from decimal import Decimal
from enum import Enum
from functools import cache
from typing import Any

from pydantic import PydanticUserError, RootModel, TypeAdapter, ValidationError
from pydantic_core import PydanticCustomError, PydanticSerializationError, to_json

from ._layout import Layout, Step

Path = tuple[Step, ...]


def loss(path: Path, why: str) -> ValidationError:
    """Rejects a value as a validator would. The text quotes none of it."""
    error = PydanticCustomError("loss", why)
    return ValidationError.from_exception_data("a value", [{"type": error, "loc": path, "input": None}])


def changes(layout: Layout, value: Any, given: Any, written: Any, path: Path = ()) -> Iterator[ValidationError]:
    """Compares the JSON that a stored value was read from with the JSON that it would now be saved as."""
    return _changes(layout, layout.enums, value, given, written, path)


def _changes(
    layout: Layout, enums: set[type], value: Any, given: Any, written: Any, path: Path
) -> Iterator[ValidationError]:
    if given == written:
        return
    if isinstance(value, (set, frozenset)):
        if isinstance(given, list) and value and len(value) < len(given) and _has_repeats(value, given):
            yield loss(path, "it was saved with repeats, which a set would drop: keep it a list")
        if isinstance(given, list) and isinstance(written, list):
            yield from _changed_members(layout, enums, value, given, written, path)
    elif isinstance(given, (list, dict)) or isinstance(value, RootModel):
        if isinstance(value, dict) and isinstance(given, dict) and isinstance(first := next(iter(value), None), Enum):
            if any(not has(written, (key,)) and _respells(type(first), key) for key in given):
                yield loss(path, f"a key would be saved otherwise by {type(first).__name__}: keep its type, or migrate")
        elif isinstance(value, (list, tuple)) and isinstance(given, list) and isinstance(written, list):
            # A validator may have dropped what a type has made alike.
            if len(value) != len(given) and _are_written_bare(value, written):
                yield from _changed_members(layout, enums, value, given, written, path)
        for step, part, key in layout.parts(value, given):
            if key is None:
                yield from _changes(layout, enums, part, given, written, path)
            elif has(written, (key,)):
                yield from _changes(layout, layout.enums_of(value, step, enums), part, given[key], written[key], (*path, key))
    elif isinstance(value, Enum) and layout.rewrites and _respelt(type(value), given) != written:
        return  # so a validator has renamed it, and the enum never saw that name
    elif not isinstance(value, (datetime, time)) and _respells(type(value), given):  # a time is its instant and offset
        yield loss(path, f"it would be saved otherwise by {type(value).__name__}: keep its type, or migrate")
    elif not isinstance(value, Enum):
        yield from _by_enums(enums, given, [written], path)


def _by_enums(enums: set[type], given: Any, written: list[Any], path: Path) -> Iterator[ValidationError]:
    """Finds an enum that reads a stored name as one of those that would be saved."""
    for kind in enums:
        if (name := _respelt(kind, given)) != given and name in written:
            yield loss(path, f"a name would be saved otherwise by {kind.__name__}: keep its type, or migrate")


def _changed_members(
    layout: Layout, enums: set[type], members: Iterable[Any], given: list[Any], written: list[Any], path: Path
) -> Iterator[ValidationError]:
    """A member has no place in its set, so each that would not be saved as it was is read again, by itself."""
    kind, kept = _kind_of(members), set(map(to_json, written))
    for i, stored in enumerate(given):
        if (text := to_json(stored)) in kept:
            continue
        if not issubclass(kind, Enum):
            yield from _by_enums(enums, stored, written, (*path, i))
        try:
            member = _bare(kind).validate_json(text, by_alias=True, by_name=False)
            saved = _bare(kind).dump_python(member, mode="json", by_alias=True, warnings=False)
        except (PydanticUserError, ValidationError):
            continue  # so it is a validator that has read it
        yield from _changes(layout, enums, member, stored, saved, (*path, i))


def _are_written_bare(members: Iterable[Any], written: list[Any]) -> bool:
    """Says whether a list's members are written as their type alone would, and so by no serializer of their field."""
    kind: Any = _kind_of(members)
    try:
        return bool(_bare(list[kind | None]).dump_python(list(members), mode="json", by_alias=True, warnings=False) == written)
    except (TypeError, PydanticSerializationError):
        return False


def _kind_of(members: Iterable[Any]) -> Any:
    return type(next((member for member in members if member is not None), None))


def is_default(schema: dict[str, Any], json: Any, path: Path) -> bool:
    """Says whether a part of some JSON is what the node fills in. A default may be spelt in any way that its type reads."""
    defaults: list[Any] = []
    part = schema
    for step in path:
        while "$ref" in part or "anyOf" in part:
            if "$ref" in part:
                part = schema["$defs"][part["$ref"].removeprefix("#/$defs/")]
            else:
                part = next(case for case in part["anyOf"] if case != {"type": "null"})
        inner = part.get("properties", {}).get(step) or part.get("items") or part.get("additionalProperties")
        part, json = inner if isinstance(inner, dict) else {}, json[step]
        defaults = [default[step] for default in defaults if has(default, (step,))]
        if "default" in part:
            defaults.append(part["default"])
    return json in defaults


def has(json: Any, path: Path) -> bool:
    for step in path:
        if not (step in json if isinstance(json, dict) else isinstance(json, list) and step in range(len(json))):
            return False
        json = json[step]
    return True


def _has_repeats(members: set[Any] | frozenset[Any], given: list[Any]) -> bool:
    kind: Any = _kind_of(members)
    try:
        return len(_bare(set[kind | None]).validate_json(to_json(given))) < len(given)
    except (PydanticUserError, ValidationError):
        return len(set(map(to_json, given))) < len(given)


def _respells(kind: Any, given: Any) -> bool:
    return bool(_respelt(kind, given) != given)


def _respelt(kind: Any, given: Any) -> Any:
    try:
        return _bare(kind).dump_python(_bare(kind).validate_json(to_json(given)), mode="json")
    except (PydanticUserError, ValidationError):
        return given  # so it is a validator that has read it


@cache
def _bare(kind: Any) -> TypeAdapter[Any]:
    return TypeAdapter(kind)


# A float keeps any 15 digits, unless it is very large or very small.
_MAY_ROUND = re.compile(rb"\d[\d.]{15}|\d[eE][+-]?\d{3}")


def check_numbers(text: bytes) -> None:
    """Rejects a fraction or an exponent that would come back as another number. Integers are exact."""
    if _MAY_ROUND.search(text):
        json.loads(text, parse_float=_check_number, parse_int=len)


def _check_number(digits: str) -> None:
    try:
        is_kept = Decimal(digits) == Decimal(repr(float(digits)))
    except ArithmeticError:  # its exponent is beyond even a Decimal's
        is_kept = False
    if not is_kept:
        raise loss((), "it has a number that a float would round: keep that in a string")


def has_any_json(schema: Any) -> bool:
    """Says whether a JSON Schema has a part whose numbers the node passes on as they were written."""
    if not isinstance(schema, dict) or not schema.keys() & {"type", "$ref", "anyOf", "x-dropped"}:
        return True
    inner = [*schema.get("$defs", {}).values(), *schema.get("properties", {}).values(), *schema.get("anyOf", ())]
    if schema.get("type") == "array":
        inner.append(schema.get("items"))
    elif schema.get("type") == "object" and "properties" not in schema:
        inner.append(schema.get("additionalProperties"))
    return any(map(has_any_json, inner))
