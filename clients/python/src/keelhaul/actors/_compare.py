"""The check of a save: is a value the same as the copy that has been read from its JSON?"""

from __future__ import annotations

import dataclasses
from datetime import date, datetime
from decimal import Decimal
from functools import cache, cached_property
from typing import Any
from uuid import UUID

from pydantic import BaseModel

from ._nanoseconds import Finer

# The types whose ``==`` is proof, and which are too common to be compared one by one.
_PLAIN = frozenset((type(None), bool, int, float, str, Decimal, datetime, date, UUID))


class Comparison:
    """Goes field by field. A model's own ``==`` proves nothing, since it may compare no more than an id."""

    advice = (
        "look for an instance of a subclass, a NaN, something that is not JSON in a field of type Any, "
        "or a validator that changes its value"
    )
    """What to do, if they are not the same."""
    saw_finer_time = False

    def same(self, copy: Any, value: Any) -> bool:
        kind: type = type(value)
        if kind in _PLAIN and type(copy) in _PLAIN and copy == value:
            return True
        if _fields(kind) is not None or _fields(copy.__class__) is not None:
            return self._same_fields(copy, value)
        if isinstance(value, (list, tuple)):
            is_alike = isinstance(copy, list if isinstance(value, list) else tuple) and len(copy) == len(value)
            return is_alike and self._same_parts(copy, value)
        if isinstance(value, dict):
            is_alike = isinstance(copy, dict) and copy.keys() == value.keys()
            return is_alike and self._same_parts([copy[key] for key in value], list(value.values()))
        if isinstance(value, (set, frozenset)):
            if not isinstance(copy, (set, frozenset)) or copy != value:
                return False
            members = {member: member for member in copy}
            return self._same_parts([members[member] for member in value], list(value))
        self.saw_finer_time |= isinstance(value, Finer)
        if isinstance(copy, datetime) and isinstance(value, datetime):
            # A time in an hour that its zone repeats or skips is to Python equal to no other zone's.
            return copy == value or copy.isoformat() == value.isoformat()
        return bool(copy == value)

    def _same_parts(self, copies: Any, values: Any) -> bool:
        if _PLAIN.issuperset(map(type, values)) and _PLAIN.issuperset(map(type, copies)) and copies == values:
            return True
        return all(map(self.same, copies, values))

    def _same_fields(self, copy: Any, value: Any) -> bool:
        kind: type = type(value)
        fields = _fields(kind)
        if fields is None or kind is not type(copy) and _unparametrized(kind) is not _unparametrized(type(copy)):
            return False
        # What the class itself sets on each copy, as in __post_init__, is derived.
        for name in getattr(value, "__dict__", {}).keys() - getattr(copy, "__dict__", {}).keys():
            if name != "__orig_class__" and not isinstance(getattr(kind, name, None), cached_property):
                self.advice = f'{kind.__name__} declares no field "{name}"'
                return False
        if isinstance(value, BaseModel):  # where getattr would warn of a deprecated field
            return self._same_parts([*map(vars(copy).get, fields)], [*map(vars(value).get, fields)])
        return self._same_parts([getattr(copy, name) for name in fields], [getattr(value, name) for name in fields])


@cache
def _fields(kind: type) -> tuple[str, ...] | None:
    """Is None for a class that is neither a model nor a dataclass."""
    if issubclass(kind, BaseModel):
        return tuple(kind.model_fields)
    return tuple(f.name for f in dataclasses.fields(kind)) if dataclasses.is_dataclass(kind) else None


def _unparametrized(kind: type) -> Any:
    return getattr(kind, "__pydantic_generic_metadata__", {}).get("origin") or kind
