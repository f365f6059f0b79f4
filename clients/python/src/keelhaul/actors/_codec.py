"""A declared type's JSON and its JSON Schema.

The node stores what the schema describes, and sends every field. So this side must see to three things: that the
schema describes all of a value, that what is written would be read back as it is, and that reading loses nothing.
"""

from __future__ import annotations

from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterator
from contextlib import suppress
from typing import Annotated, Any, Generic, TypeVar
from warnings import catch_warnings, simplefilter

from pydantic import PydanticUserError, TypeAdapter, ValidationError, WithJsonSchema
from pydantic.json_schema import GenerateJsonSchema, NoDefault
from pydantic_core import PydanticSerializationError, core_schema, from_json, to_json

from . import _nanoseconds
from ._compare import Comparison
from ._errors import DeclarationError
from ._hidden import hidden_fields
from ._layout import Layout, schemas_in
from ._losses import changes, check_numbers, has, has_any_json, is_default, loss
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
        self._layout = Layout(adapter.core_schema)
        parts = [part for part, _ in schemas_in(adapter.core_schema)]
        self._has_times = any(part["type"] in ("datetime", "time") for part in parts)
        self._has_any_json = has_any_json(self.schema)
        self._may_hide_fields = self._has_any_json or any("serialization" in part for part in parts)
        if self._may_hide_fields:
            with suppress(PydanticUserError), catch_warnings():  # a validator need not say what it takes
                simplefilter("ignore")
                if hidden := hidden_fields(self.schema, adapter.json_schema(by_alias=True)):
                    self.schema["x-hidden"] = hidden

    def receive(self, text: bytes) -> T:
        """Reads what somebody else has written, such as a client's body. Its types say what the program makes of it."""
        if self._has_any_json:
            check_numbers(text)
        value = self.copy(text)
        if self._may_hide_fields:
            self._check_fields(value, text)
        return value

    def load(self, text: bytes) -> T:
        """Reads what some release of this program has saved, unless a part of that would be lost."""
        value = self.receive(text)
        written = self._serialize(value, by_alias=True, warnings=False)
        if written != text:
            given = from_json(text)
            for change in changes(self._layout, value, given, from_json(written)):
                if not is_default(self.schema, given, change.errors()[0]["loc"]):
                    raise change
        return value

    def copy(self, text: bytes) -> T:
        """Reads without a check, as is right for what has passed ``load`` or has come from ``dump``."""
        value: T = self._validate(text, by_alias=True, by_name=False)
        if self._has_times and _nanoseconds.MAY_HAVE.search(text):
            value = _nanoseconds.read(self._layout, value, from_json(text))
        return value

    def _check_fields(self, value: T, text: bytes) -> None:
        """Does the node's work for a model whose serializer hides its fields. That may write more than the fields."""
        try:
            self._validate(text, by_alias=True, by_name=False, extra="forbid")
        except ValidationError as error:
            given, written = from_json(text), from_json(self._serialize(value, by_alias=True, warnings=False))
            for fault in error.errors():
                if fault["type"] in _EXTRA and has(given, fault["loc"]) and not has(written, fault["loc"]):
                    raise loss(fault["loc"], "it is not declared, and would be lost") from None

    def dump(self, value: T) -> tuple[bytes, T]:
        """Returns a value's JSON, and a copy that has been read from that.

        pydantic does not check assignments, writes only the declared fields of a subclass, and writes NaN as null.
        """
        try:
            text = self._serialize(value, by_alias=True, warnings="error")
            if self._sort:  # The next turn may start from the copy, and must see what the node would have sent.
                text = to_json(self._sort(from_json(text)))
            copy = self.copy(text)
        except PydanticSerializationError as error:
            raise Unsaveable(f"{self.what} holds something else than its types declare") from error
        except ValidationError as error:
            raise Unsaveable(f"{self.what} could not be read back: {explain(error)}") from error
        comparison = Comparison()
        if not comparison.same(copy, value):
            raise Unsaveable(f"{self.what} would not be read back as it is: {comparison.advice}")
        if comparison.saw_finer_time:
            finer = to_json(_nanoseconds.write(self._layout, value, from_json(text)))
            with suppress(ValidationError):  # a validator may take only microseconds
                return finer, self.copy(finer)
        return text, copy


# What pydantic calls a field that a model, or a dataclass, does not declare.
_EXTRA = ("extra_forbidden", "unexpected_keyword_argument")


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
        if "serialization" in schema:
            _mark_as_read(schema, generated)
        return generated

    def decimal_schema(self, schema: core_schema.DecimalSchema) -> Any:
        return {**super().decimal_schema(schema), "format": "decimal"}  # so that an import reads it as a number

    def get_default_value(self, schema: core_schema.WithDefaultSchema) -> Any:
        factory: Any = schema.get("default_factory")
        return factory() if isinstance(factory, type) else schema.get("default", NoDefault)


def _mark_as_read(core: Any, written: Any) -> None:
    """A serializer's schema takes the place of its type's. But what it writes is still read as a decimal, or as a set."""
    if not isinstance(core, dict) or not isinstance(written, dict):
        return
    kinds = core["type"], written.get("type")
    if core["type"] in ("default", "nullable", "function-before", "function-after", "function-wrap"):
        _mark_as_read(core["schema"], written)
    elif "anyOf" in written:
        for case in written["anyOf"]:
            _mark_as_read(core, case)
    elif kinds == ("decimal", "string"):
        written["format"] = "decimal"
    elif kinds == ("dict", "object"):
        _mark_as_read(core.get("values_schema"), written.get("additionalProperties"))
    elif kinds in (("list", "array"), ("set", "array"), ("frozenset", "array")):
        if core["type"] != "list":
            written["uniqueItems"] = True
        _mark_as_read(core.get("items_schema"), written.get("items"))


def _problems(root: Any) -> Iterator[str]:
    """Finds what a JSON Schema would not show. The node judges all that it does show."""
    definitions = {part["ref"]: part for part, _ in schemas_in(root) if "ref" in part}
    for part, path in schemas_in(root):
        kind, cls = part["type"], part.get("cls")
        factory = part.get("default_factory")
        if kind == "model" and getattr(cls, "__private_attributes__", None):
            yield f"{path} has private attributes, which would be lost after each turn"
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
