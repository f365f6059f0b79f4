"""A declared type's JSON and its JSON Schema.

The node stores what the schema describes, and sends every field. So this side must see to two things: that the schema
describes all of a value, and that what is written would be read back as it is.
"""

from __future__ import annotations

import dataclasses
from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterator
from datetime import datetime
from typing import Annotated, Any, Generic, TypeVar

from pydantic import BaseModel, PydanticUserError, TypeAdapter, ValidationError, WithJsonSchema
from pydantic.json_schema import GenerateJsonSchema, NoDefault
from pydantic_core import PydanticSerializationError, core_schema, from_json, to_json

from ._errors import DeclarationError
from ._order import sort_defaults, sorter

T = TypeVar("T")

Dropped = Annotated[None, WithJsonSchema({"x-dropped": True})]
"""The type of a field that is being removed, along with its values: ``fax: kh.Dropped = None``."""


class Unsaveable(Exception):
    """A value that would not be read back as it is. The text quotes none of it."""


class Codec(Generic[T]):
    def __init__(self, declared: Any, what: str) -> None:
        self.what = what
        try:
            adapter: TypeAdapter[T] = TypeAdapter(declared)
            self.schema = adapter.json_schema(by_alias=True, mode="serialization", schema_generator=_WithDefaults)
        except PydanticUserError as error:
            raise DeclarationError(f"{what} cannot be stored: {error.message}") from None
        for problem in _problems(adapter.core_schema):
            raise DeclarationError(f"{what} cannot be stored: {problem}")
        sort_defaults(self.schema)
        self._sort = sorter(self.schema, self.schema.get("$defs", {}), sets=False)
        self._validate, self._serialize = adapter.validator.validate_json, adapter.serializer.to_json

    def load(self, text: bytes) -> T:
        value: T = self._validate(text, by_alias=True, by_name=False)
        return value

    def dump(self, value: T) -> tuple[bytes, T]:
        """Returns a value's JSON, and a copy that has been read from that.

        pydantic does not check assignments, writes only the declared fields of a subclass, and writes NaN as null.
        """
        try:
            text = self._serialize(value, by_alias=True, warnings="error")
            if self._sort:  # The next turn may start from the copy, and must see what the node would have sent.
                text = to_json(self._sort(from_json(text)))
            copy: T = self._validate(text, by_alias=True, by_name=False)
        except PydanticSerializationError as error:
            raise Unsaveable(f"{self.what} holds something else than its types declare") from error
        except ValidationError as error:
            raise Unsaveable(f"{self.what} could not be read back: {explain(error)}") from error
        if copy != value and not _same(copy, value):
            raise Unsaveable(
                f"{self.what} would not be read back as it is: look for an instance of a subclass, a NaN, "
                "something that is not JSON in a field of type Any, or a validator that changes its value"
            )
        return text, copy


def _same(copy: Any, value: Any) -> bool:
    """Is ``==``, except that a time in an hour that its zone repeats or skips is to Python equal to no other zone's."""
    if isinstance(copy, datetime) and isinstance(value, datetime):
        return copy == value or copy.isoformat() == value.isoformat()
    if type(copy) is type(value):
        if isinstance(copy, (list, tuple)):
            return len(copy) == len(value) and all(map(_same, copy, value))
        if isinstance(copy, dict):
            return copy.keys() == value.keys() and all(_same(copy[key], value[key]) for key in copy)
        if isinstance(copy, BaseModel):
            return all(_same(getattr(copy, name), getattr(value, name)) for name in type(copy).model_fields)
        if dataclasses.is_dataclass(copy):
            return all(_same(getattr(copy, f.name), getattr(value, f.name)) for f in dataclasses.fields(copy))
    return bool(copy == value)


def explain(error: ValidationError) -> str:
    """Words the first fault without the value, which pydantic's own text quotes."""
    first = error.errors(include_url=False, include_input=False, include_context=False)[0]
    path = ".".join(str(step) for step in first["loc"])
    return f'the field "{path}": {first["msg"]}' if path else first["msg"]


class _WithDefaults(GenerateJsonSchema):
    """States the defaults that factories make, since the node fills them in."""

    def generate_inner(self, schema: Any) -> Any:
        generated = super().generate_inner(schema)
        if generated.get("writeOnly"):
            raise PydanticUserError("it has a secret, which would be saved as asterisks: use a str", code=None)
        return generated

    def get_default_value(self, schema: core_schema.WithDefaultSchema) -> Any:
        factory: Any = schema.get("default_factory")
        return factory() if isinstance(factory, type) else schema.get("default", NoDefault)


def _problems(root: Any) -> Iterator[str]:
    """Finds what a JSON Schema would not show. The node judges all that it does show."""
    definitions = {part["ref"]: part for part, _ in _parts(root, "") if "ref" in part}
    for part, path in _parts(root, ""):
        kind, cls = part["type"], part.get("cls")
        factory = part.get("default_factory")
        if kind == "model" and getattr(cls, "__private_attributes__", None):
            yield f"{path} has private attributes, which would be lost after each turn"
        elif kind == "dataclass" and cls is not None and cls.__eq__ is object.__eq__:
            yield f"{path} is a dataclass with eq=False, so nothing could show that it is saved whole"
        elif kind in ("deque", "ordered-dict") or cls in (deque, OrderedDict, defaultdict):
            yield f"{path} has an order, a limit or a factory that JSON does not keep: use a list or a dict"
        elif part.get("computed_fields"):
            yield f"{path} has a computed field: make it a plain property"
        elif part.get("serialization_exclude") or part.get("serialization_exclude_if"):
            yield f"{path} is excluded from JSON, and would be lost after each turn"
        elif part.get("init") is False or part.get("init_only"):
            yield f"{path} is not an argument of its dataclass, or is only that"
        elif part.get("validation_alias") != part.get("serialization_alias"):
            yield f"{path} is read and written under different names: give it one alias"
        elif factory is not None and not isinstance(factory, type):
            yield f"{path} has a default that a function makes: give it a value, or a factory such as list"
        elif part.get("on_error", "raise") != "raise":
            yield f"{path} passes over what it cannot read"
        elif kind in ("dict", "counter") and not _is_text(part.get("keys_schema", {"type": "any"}), definitions):
            yield f"{path} has keys that are not strings, as those of JSON are"


def _is_text(schema: Any, definitions: dict[str, Any]) -> bool:
    if schema["type"] == "definition-ref":
        return _is_text(definitions[schema["schema_ref"]], definitions)
    if schema["type"] in ("enum", "literal"):
        return all(isinstance(getattr(key, "value", key), str) for key in schema.get("members") or schema["expected"])
    return schema["type"] in ("str", "any")


# The keys under which one of pydantic's schemas has others.
_INNER = (
    "schema", "items_schema", "keys_schema", "values_schema", "choices", "definitions", "steps",
    "lax_schema", "strict_schema", "json_schema", "python_schema",
)  # fmt: skip


def _parts(schema: Any, path: str) -> Iterator[tuple[dict[str, Any], str]]:
    if isinstance(schema, (list, tuple)):
        for part in schema:
            yield from _parts(part, path)
    elif isinstance(schema, dict) and isinstance(schema.get("type"), str):
        if schema["type"] in ("model", "dataclass", "typed-dict") and schema.get("cls"):
            path = schema["cls"].__name__
        yield schema, path or "it"
        for key in _INNER:
            yield from _parts(schema.get(key), path)
        fields = schema.get("fields", {}) if schema["type"] != "dataclass" else {}  # those are only names
        for name, field in fields.items() if isinstance(fields, dict) else ((f["name"], f) for f in fields):
            yield from _parts(field, f"{path}.{name}")
