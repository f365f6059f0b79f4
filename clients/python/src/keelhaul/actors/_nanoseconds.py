"""Keeps the digits of a time that lie beyond Python's microseconds, such as Go and Java write.

Such a time is read as an instance of a subclass, which computes and compares as any other. Wherever a handler puts it,
it is written with its digits. A time that is computed from it has none.
"""

from __future__ import annotations

import re
from datetime import datetime, time
from typing import Any, SupportsIndex

from pydantic_core import to_jsonable_python

from ._layout import Layout, replace

MAY_HAVE = re.compile(rb":\d\d[.,]\d{7}")
"""Matches any JSON that has such a time."""

_FRACTION = re.compile(r":\d\d[.,](\d{6})(\d*[1-9])")
_SECONDS = re.compile(r"(\d\d:\d\d:\d\d)(\.\d+)?")


class Finer:
    """A time with more digits."""

    digits = ""

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """Is what ``copy`` and ``pickle`` go by. That of a time leaves out its attributes."""
        return (*super().__reduce_ex__(protocol)[:2], vars(self))


class _Datetime(Finer, datetime):
    pass


class _Time(Finer, time):
    pass


def read(layout: Layout, value: Any, json: Any) -> Any:
    """Returns a value that has just been read, with the digits that its times have in the JSON."""
    if isinstance(value, (datetime, time)) and isinstance(json, str):
        return _with_digits(value, json)
    for step, part, key in list(layout.parts(value, json)):
        finer = read(layout, part, json if key is None else json[key])
        if finer is not part:
            value = replace(value, step, finer)
    return value


def _with_digits(at: datetime | time, text: str) -> datetime | time:
    fraction = _FRACTION.search(text)
    if not fraction or int(fraction[1]) != at.microsecond or type(at) not in (datetime, time):
        return at  # it has none, or a validator has made another of it
    finer: _Datetime | _Time
    if isinstance(at, datetime):
        finer = _Datetime.combine(at.date(), at.timetz())
    else:
        finer = _Time(at.hour, at.minute, at.second, at.microsecond, at.tzinfo, fold=at.fold)
    finer.digits = fraction[2]
    return finer


def write(layout: Layout, value: Any, json: Any) -> Any:
    """Returns a value's JSON, with the digits that its times have. A serializer's own form is left as it is."""
    if isinstance(value, (_Datetime, _Time)) and value.digits and json == to_jsonable_python(value):
        return _SECONDS.sub(rf"\1.{value.microsecond:06}{value.digits}", json, count=1)
    for _, part, key in layout.parts(value, json):
        if key is None:
            return write(layout, part, json)
        json[key] = write(layout, part, json[key])
    return json
