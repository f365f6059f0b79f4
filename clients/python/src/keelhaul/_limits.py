"""Refuses a message that is over a limit, as a node would.

A node's own refusal may not get through: it hangs up on a long upload, and a long header gets no answer that is
surely a node's. The message would then be in doubt for good, and hold up its actor's later ones.
"""

from ._errors import Problem

MAX_ID, MAX_KEY, MAX_NAME, MAX_BODY = 128, 256, 256, 1 << 20  # bytes
MAX_PATH = 7 << 10  # a header may repeat it


def check_sizes(type: str, key: str, message: str, id: str, body: bytes) -> None:
    for what, text, least, most in [
        ("an id", id, 1, MAX_ID),
        ("a key", key, 1, MAX_KEY),
        ("a type's name", type, 0, MAX_NAME),
        ("a message's name", message, 0, MAX_NAME),
    ]:
        if not least <= (size := len(text.encode())) <= most:
            raise Problem(400, "invalid", f"{what} is 1 to {most} bytes of UTF-8, and this has {size}")
    if len(body) > MAX_BODY:
        raise Problem(413, "too_large", f"the body has {len(body)} bytes, and the most is {MAX_BODY}")


def check_path(path: str) -> None:
    if len(path) > MAX_PATH:
        raise Problem(400, "invalid", f"the call's arguments take {len(path)} bytes in a URL, and the most is {MAX_PATH}")
