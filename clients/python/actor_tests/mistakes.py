"""Is only for mypy, which must find each of these mistakes: it complains of an ignore that is not needed."""

from datetime import timedelta

from pydantic import BaseModel

from keelhaul import actors as kh


class Door(BaseModel):
    open: bool = False


class Knock(BaseModel):
    pass


door, lock = kh.Actor("door", Door), kh.Actor("lock", Knock)
knocks = lock.collection("knocks", int)


@door.on("knock")
def knock(t: kh.Turn[Door], m: Knock) -> bool:
    return t.state.open


@door.on_answer("heard")
def heard(t: kh.Turn[Door], m: Knock, answer: kh.Answer[str]) -> None:
    t.state.opn = True  # type: ignore[attr-defined]
    t.send(knock, "a", Door())  # type: ignore[misc]
    t.ask(knock, "a", m, timeout=timedelta(1), then=heard(m))  # type: ignore[misc]
    knocks.put(t, "a", 1)  # type: ignore[arg-type]


@lock.on("knock")  # type: ignore[arg-type]
def of_another_state(t: kh.Turn[Door], m: Knock) -> None:
    pass
