"""Says whether a worker has loaded its program by itself, and so has its own files, seeds and native threads."""

import os

from keelhaul import actors as kh
from pydantic import BaseModel

LOADED_BY = os.getpid()


class Nothing(BaseModel):
    pass


probe = kh.Actor("probe", Nothing)


@probe.on("ask")
def ask(t: kh.Turn[Nothing], m: Nothing) -> list[int]:
    return [LOADED_BY, os.getpid()]


kh.serve(probe)
