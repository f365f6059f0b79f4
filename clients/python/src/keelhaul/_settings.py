"""Reads a client's settings as they come from variables and files."""

import re
from collections.abc import Sequence
from contextlib import suppress
from numbers import Real
from urllib.parse import urlsplit

_UNSEEN = r"\s\ufeff\u200b"


def addresses(urls: str | Sequence[str] | None) -> list[str]:
    """Each text may hold several, with commas or spaces between them, as $KEELHAUL_URL does."""
    found = re.findall(f"[^,{_UNSEEN}]+", urls if isinstance(urls, str) else ",".join(urls or ()))
    if not found:
        raise ValueError("urls is empty; give the address of at least one node")
    return [_address(url) for url in found]


def _address(url: str) -> str:
    with suppress(ValueError):
        parts = urlsplit(url)
        sound = parts.hostname and parts.port != 0 and not re.search(r"""[;"'$()<>={}]|:$""", parts.netloc)
        if sound and parts.scheme in ("http", "https") and not re.search("[?#]", url):
            return parts.scheme + url[len(parts.scheme) :].rstrip("/")
    raise ValueError(f"{url!r} is not a node's address; write it like https://10.0.0.1:7700")


def trimmed(text: str | None) -> str:
    """Drop what a file or a terminal leaves around a text."""
    return re.sub(f"^[{_UNSEEN}]+|[{_UNSEEN}]+$", "", text or "")


def bare_token(text: str | None) -> str:
    """The error does not show the text."""
    token = trimmed(text)
    if re.search(r"""[^!-~]|^["'${]""", token):
        raise ValueError('the token has characters that no token has; give it alone, without quotes or "Bearer"')
    return token


def seconds(name: str, value: float) -> float:
    if not isinstance(value, Real) or not value > 0:
        raise ValueError(f"{name} must be a number of seconds above 0, not {value!r}; math.inf has no end")
    return value
