"""The check of a load: has a value all that its JSON had?

What a program's own validator makes of a value is meant, as when it trims a text. What a type does by itself is not.
So where the two differ, the type is asked without the program's validators.
"""

from __future__ import annotations

import json
import re
from collections.abc import Iterator
from datetime import datetime, time
from decimal import Decimal
from functools import cache
from typing import Any

from pydantic import PydanticUserError, RootModel, TypeAdapter, ValidationError
from pydantic_core import PydanticCustomError, to_json

from ._layout import Layout, Step

Path = tuple[Step, ...]


def loss(path: Path, why: str) -> ValidationError:
    """Rejects a value as a validator would. The text quotes none of it."""
    error = PydanticCustomError("loss", why)
    return ValidationError.from_exception_data("a value", [{"type": error, "loc": path, "input": None}])


def changes(layout: Layout, value: Any, given: Any, written: Any, path: Path = ()) -> Iterator[ValidationError]:
    """Compares the JSON that a stored value was read from with the JSON that it would now be saved as."""
    if given == written:
        return
    if isinstance(value, (set, frozenset)):
        if isinstance(given, list) and value and len(value) < len(given) and _has_repeats(value, given):
            yield loss(path, "it was saved with repeats, which a set would drop: keep it a list")
    elif isinstance(given, (list, dict)) or isinstance(value, RootModel):
        for _, part, key in layout.parts(value, given):
            if key is None:
                yield from changes(layout, part, given, written, path)
            elif has(written, (key,)):
                yield from changes(layout, part, given[key], written[key], (*path, key))
    elif not isinstance(value, (datetime, time)) and _respells(type(value), given):  # a time is its instant and offset
        yield loss(path, f"it would be saved otherwise by {type(value).__name__}: keep its type, or migrate")


def has(json: Any, path: Path) -> bool:
    for step in path:
        if not (step in json if isinstance(json, dict) else isinstance(json, list) and step in range(len(json))):
            return False
        json = json[step]
    return True


def _has_repeats(members: set[Any] | frozenset[Any], given: list[Any]) -> bool:
    kind: Any = type(next((member for member in members if member is not None), None))
    try:
        return len(_bare(set[kind | None]).validate_json(to_json(given))) < len(given)
    except (PydanticUserError, ValidationError):
        return len(set(map(to_json, given))) < len(given)


def _respells(kind: Any, given: Any) -> bool:
    try:
        return bool(_bare(kind).dump_python(_bare(kind).validate_json(to_json(given)), mode="json") != given)
    except (PydanticUserError, ValidationError):
        return False  # so it is a validator that has read it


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
