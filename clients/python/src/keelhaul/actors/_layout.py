"""Where the parts of a value lie in its JSON."""

from __future__ import annotations

from collections.abc import Iterator
from enum import Enum
from typing import Any

from pydantic import RootModel

Step = str | int


class Layout:
    """Knows the fields of each model and dataclass within one type, and their names in JSON."""

    def __init__(self, core_schema: Any) -> None:
        self._names: dict[type, dict[str, str]] = {}
        self._enums: dict[tuple[type, Step], set[type]] = {}
        by_ref = {part["ref"]: part for part, _ in schemas_in(core_schema) if "ref" in part}
        self.enums = set(_enums_in(core_schema, dict(by_ref)))
        """Those outside any model. With ``use_enum_values`` a value does not show that one of them has read it."""
        self.rewrites = False
        """Whether a validator may change what is stored before a type reads it."""
        for part, _ in schemas_in(core_schema):
            self.rewrites |= part["type"] in ("function-before", "function-wrap")
            if part["type"] in ("model", "dataclass") and not part.get("root_model"):
                inner = part["schema"]
                while "fields" not in inner and "schema" in inner:  # a validator
                    inner = inner["schema"]
                self._names[part["cls"]] = {name: f.get("serialization_alias") or name for name, f in _fields(inner)}
                self._enums |= {(part["cls"], name): set(_enums_in(f, dict(by_ref))) for name, f in _fields(inner)}

    def enums_of(self, value: Any, step: Step, around: set[type]) -> set[type]:
        """Gives the enums of a model's field. Any other part has those that are around it."""
        return self._enums.get((type(value), step), around)

    def parts(self, value: Any, json: Any) -> Iterator[tuple[Step, Any, Any]]:
        """Yields each part's name or index, the part, and its key in the JSON. That is None if it is all of the JSON.

        It leaves out those that a serializer or a validator has moved, and the members of a set, which have no place.
        """
        if isinstance(value, RootModel):
            yield "root", value.root, None
        elif isinstance(json, list) and isinstance(value, (list, tuple)) and len(value) == len(json):
            yield from ((i, part, i) for i, part in enumerate(value))
        elif isinstance(json, dict) and isinstance(value, dict):
            for key, part in value.items():
                if (name := key.value if isinstance(key, Enum) else key) in json:
                    yield key, part, name
        elif isinstance(json, dict):
            names = self._names.get(type(value), {})
            yield from ((name, getattr(value, name), key) for name, key in names.items() if key in json)


def replace(whole: Any, step: Any, part: Any) -> Any:
    """Returns a value that has just been read, with one part replaced. No validator runs, and it may be frozen."""
    if isinstance(whole, tuple):
        return (*whole[:step], part, *whole[step + 1 :])
    if isinstance(whole, (list, dict)):
        whole[step] = part
    else:
        object.__setattr__(whole, step, part)
    return whole


# The keys under which one of pydantic's schemas has others.
_INNER = (
    "schema", "items_schema", "keys_schema", "values_schema", "choices", "definitions", "steps",
    "lax_schema", "strict_schema", "json_schema", "python_schema",
)  # fmt: skip


def schemas_in(schema: Any, path: str = "") -> Iterator[tuple[dict[str, Any], str]]:
    """Yields one of pydantic's schemas and all within it, with their paths."""
    if isinstance(schema, (list, tuple)):
        for part in schema:
            yield from schemas_in(part, path)
    elif isinstance(schema, dict) and isinstance(schema.get("type"), str):
        if schema["type"] in ("model", "dataclass", "typed-dict") and schema.get("cls"):
            path = schema["cls"].__name__
        yield schema, path or "it"
        for key in _INNER:
            yield from schemas_in(schema.get(key), path)
        for name, field in _fields(schema):
            yield from schemas_in(field, f"{path}.{name}")


def _enums_in(schema: Any, unseen: dict[str, Any]) -> Iterator[type]:
    """Follows each reference once, and enters no model."""
    if isinstance(schema, (list, tuple)):
        for part in schema:
            yield from _enums_in(part, unseen)
    elif not isinstance(schema, dict):
        return
    elif schema.get("type") == "enum":
        yield schema["cls"]
    elif schema.get("type") == "definition-ref":
        yield from _enums_in(unseen.pop(schema["schema_ref"], None), unseen)
    elif "type" in schema and (schema["type"] not in ("model", "dataclass") or schema.get("root_model")):
        inner = [schema.get(key) for key in _INNER if key != "definitions"]
        yield from _enums_in([*inner, *(field for _, field in _fields(schema))], unseen)


def _fields(schema: dict[str, Any]) -> list[tuple[str, Any]]:
    fields = schema.get("fields", {}) if schema["type"] != "dataclass" else {}  # those are only names
    return list(fields.items()) if isinstance(fields, dict) else [(f["name"], f) for f in fields]
