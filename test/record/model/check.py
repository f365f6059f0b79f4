#!/usr/bin/env python3
"""check.py OUT: replays every history through a model of app.go, and holds each answer in the record against it.
The ids are those of PROMISE-LIST.md."""
import bisect, collections, gc, glob, hashlib, json, os, re, sys, zlib
from collections import defaultdict, deque

POOL = b"".join(hashlib.sha256(str(i).encode()).hexdigest().encode() for i in range(1 << 14))
TOKEN, NODE, TIME, MESSAGE, OUTCOME, ID, FROM, TIMER, EXCHANGE, ERASES, SENT_BY = range(11)
ZERO, INF, SLACK = (0, 0, "", 0, 0, 0), float("inf"), 2
crc = zlib.crc32


class Actor:
    def __init__(self):
        self.turns, self.nonce, self.body, self.result = {}, {}, {}, {}  # by position, from any answer
        self.state, self.ops, self.hash, self.times = [None], [None], [None], [0]  # by position, from the model
        self.seen, self.ids, self.erasures, self.final = {}, {}, [], None
        self.n = self.h = self.rank = self.padsum = 0
        self.color, self.pad, self.items, self.timers, self.itemlog, self.itemsat = "", b"", {}, {}, [0], [{}]
        self.asks, self.calls, self.sequels, self.due, self.refused = {}, {}, [], [{}], []

    def low(self, t):
        """The last position that somebody had been shown by then."""
        return bisect.bisect_left(self.known, t) - 1

    def high(self, t):
        """The last position that had been run by then."""
        return bisect.bisect_right(self.times, t + SLACK) - 1

    def erased_at(self, p):
        """When an erasure of that turn was first known."""
        i = bisect.bisect_left(self.erasures, p)
        return self.known[self.erasures[i]] if i < len(self.erasures) else INF


class Check:
    def __init__(self, events, before=None):
        self.e, self.bad, self.actors, self.before = defaultdict(list), defaultdict(list), defaultdict(Actor), before
        for e in events:
            self.e[e["k"]].append(e)
        self.ops = before.ops if before else {(e["key"], e["id"]): e for e in self.e["op"]}
        self.begin = (before or self).e["begin"][0]
        self.waits = []
        self.merge(), self.replay(), self.reads(), self.surveys()
        if before:
            self.restore()
        else:
            self.sends(), self.streams(), self.time(), self.rest()
        self.exchanges()

    def no(self, promise, *what):
        self.bad[promise].append(" ".join(w if isinstance(w, str) else self.show(w) for w in what))

    def show(self, w):
        return re.sub(r"\b1\d{12}(\.\d+)?", lambda m: f"{(float(m[0]) - self.begin['t']) / 1000:.3f}s", json.dumps(w, default=list))[:520]

    def shown(self):
        for e in self.e["history"]:
            for t in e["turns"]:
                yield e["key"], t, e
        for e in self.e["watched"]:
            yield e["key"], e["turn"], e
        for e in self.e["page"]:
            for r in e["rows"] or ():
                if "turn" in r:
                    yield r["key"], r["turn"], e

    def saw(self, key, p, t):
        seen = self.actors[key].seen
        if t < seen.get(p, INF):
            seen[p] = t

    def same_run(self, key, p, nonce, where):
        if self.actors[key].nonce.setdefault(p, nonce) != nonce:
            self.no("Q3 two runs of one turn were shown", [key, p], where)

    def merge(self):
        for key, t, e in self.shown():
            a, p = self.actors[key], t["p"]
            self.saw(key, p, e["t"])
            if a.turns.setdefault(p, t["f"]) != t["f"] or "b" in t and a.body.setdefault(p, t["b"]) != t["b"]:
                self.no("Q5 two turns at one position", key, t, a.turns[p], e["k"])
            if "r" in t and (p not in a.result or not t.get("erased")):
                a.result[p] = t["r"]
        rested = self.e["rested"][0]["t"] if self.e["rested"] else INF
        for e in self.e["read"] + self.e["items"]:
            self.saw(e["key"], e["p"], e["t"])
            if e["t0"] > rested:
                self.actors[e["key"]].final = e["p"]
        for key, a in self.actors.items():
            if len(a.turns) != max(a.turns, default=0) or a.final not in (None, len(a.turns)):
                self.no("Q38 a history has a gap, or ends elsewhere than the state", [key, len(a.turns), max(a.turns, default=0), a.final])

    def replay(self):
        self.mail, todo = defaultdict(deque), set(self.actors)
        while todo:
            key = todo.pop()
            a = self.actors[key]
            while len(a.state) in a.turns and self.turn(key, a, len(a.state), todo):
                pass
        for (sender, key), q in self.mail.items():
            if q:
                self.no("Q51 mail never arrived", [sender, key, q[0][0]["tag"], q[0][1], q[0][2]])
        for e in self.e["send"]:
            if e["a"]["status"] in (200, 204, 422) and e["id"] in self.actors[e["key"]].ids:
                self.saw(e["key"], self.actors[e["key"]].ids[e["id"]], e["t"])
        for e in self.e["bank"]:
            self.saw(e["d"]["key"], e["d"]["at"], e["t"])
        for key, a in self.actors.items():
            if len(a.state) in a.turns:
                self.no("Q51 mail that nobody sent, or twice", key, len(a.state), a.turns[len(a.state)])
            a.known, t = [0] * len(a.state), INF
            for p in range(len(a.state) - 1, 0, -1):
                t = a.known[p] = min(t, a.seen.get(p, INF))
        self.actors.default_factory = lambda: self.nobody
        self.nobody = Actor()
        self.nobody.known = [0]

    def turn(self, key, a, p, todo):
        f, op, what, origin = a.turns[p], None, None, None
        now, outcome = f[TIME], f[OUTCOME]
        if f[ID]:
            if a.ids.setdefault(f[ID], p) != p:
                self.no("Q1 applied twice", key, f, [a.ids[f[ID]], p])
            if (key, f[ID]) not in self.ops:
                self.no("Q21 a turn that nobody asked for", key, f)
            op = self.ops.get((key, f[ID]), {"op": {"tag": "?"}})["op"]
        elif f[MESSAGE] in ("answered", "paid", "$erase"):
            what = f[MESSAGE]
            a.sequels.append(p)
        elif f[TIMER]:
            if f[TIMER] not in a.timers:
                self.no("Q7 Q53 a timer fired twice, or after its cancellation", key, p, f)
            op, at, due = a.timers.pop(f[TIMER], ({"tag": "?"}, 0, now))
            if now < due:
                self.no("Q7 a timer fired early", key, f, due)
            sound = lambda o: not (o.get("panic_until") or o.get("early_until"))
            passed = [(q, name, d) for name, (o, q, d) in a.timers.items() if d < due and "beat" not in (name, f[TIMER]) and sound(o)]
            if passed:
                self.no("Q58 a timer passed an earlier one, which was set " + ("later" if min(passed)[0] > at else "with it or before"), key, p, f, [at, due], min(passed), len(passed))
            if f[TIMER] == "beat":
                if now <= a.times[at] + 8000:
                    a.timers["beat"] = (op, at, due + op.get("every", 0))
                op, what = None, "beat"
            else:
                origin = key, at
                self.waits.append(("Q56 a timer was late", key, due, now, op))
        else:
            q = self.mail[f[FROM][5:], key]
            if not q:
                return False
            op, at, sent, ask = q.popleft()
            origin = f[FROM][5:], at
            self.saw(*origin, now + 20)
            if ask is not None:
                ask["answer"] = key, p
            self.waits.append(("Q56 mail was late", key, max(sent, getattr(a, "held", 0)), now, op))
            if op.get("panic_until") or op.get("early_until"):
                a.held = now
        if op and p in a.body and f[MESSAGE] != "$erase":
            b = a.body[p]
            if b[0] != op["tag"] or origin and b[1] != origin[1]:
                self.no("Q51 Q53 mail or a timer out of order, lost or repeated", key, p, f, b, op["tag"])
            elif origin:
                self.same_run(*origin, b[2], "mail")
        if p > 1 and (f[TOKEN] < a.turns[p - 1][TOKEN] or f[TOKEN] == a.turns[p - 1][TOKEN] and f[NODE] != a.turns[p - 1][NODE]):
            self.no("Q39 a token fell, or has two nodes", key, p, a.turns[p - 1], f)
        if f[SENT_BY] != ("admin" if f[ID] and self.begin["tls"] else ""):
            self.no("Q274 sent_by", key, f)
        if outcome == "skipped":
            if what != "$erase" and not (op and (op.get("panic_until") or op.get("early_until"))):
                self.no("Q62 Q77 a sound message was parked", key, p, f)
        elif (outcome == "refused") != bool(op and op.get("refuse")) or op and now < max(op.get("panic_until", 0), op.get("early_until", 0)):
            self.no("Q20 Q50 Q142 a wrong outcome", key, f, op)
        erases = outcome == "applied" and bool(f[MESSAGE] == "$erase" or op and op.get("erase"))
        if erases != f[ERASES]:
            self.no("Q125 Q128 erases", key, f)
        state, hash = a.state[-1], None
        if outcome == "applied":
            if op and f[MESSAGE] != "$erase":
                what = self.apply(key, a, p, now, op, todo)
            a.n += 1
            hash = a.h = crc(f"{a.h}|{p}|{what}".encode())
            state = a.n, a.h, a.color, a.rank, a.padsum, 0
            if erases or op and op.get("end"):
                a.n = a.h = a.rank = a.padsum = 0
                a.color, a.pad, a.items, a.timers, state = "", b"", {}, {}, None
                a.erasures += [p] * erases
            if a.items is not a.itemsat[-1]:
                a.itemlog.append(p), a.itemsat.append(a.items)
        a.state.append(state), a.ops.append(op), a.hash.append(hash), a.times.append(now)
        a.due.append({name: t[2] for name, t in a.timers.items() if name != "beat"})
        a.refused += [p] * (outcome == "refused" and not f[ID])
        return True

    def apply(self, key, a, p, now, op, todo):
        a.color, a.rank, saw = op.get("color", a.color), op.get("rank", a.rank), ""
        if "splice" in op:
            at, cut, off, n, cap = op["splice"]
            at %= len(a.pad) + 1
            a.pad = (a.pad[:at] + POOL[off:off + n] + a.pad[at + cut:])[:cap]
            a.padsum = crc(a.pad)
        if "put" in op or "del" in op:
            a.items = dict(a.items)
        for i in op.get("put", ()):
            saw += f"{a.items.get(i['k'], 0)},"
            a.items[i["k"]] = crc(op["tag"].encode() + POOL[i["off"]:i["off"] + i["len"]])
        for k in op.get("del", ()):
            a.items.pop(k, None)
        if "scan" in op:
            saw += "".join(f"{k}={a.items[k]}," for k in sorted(k for k in a.items if k >= op["scan"])[:10]) + str(len(a.items))
        for o in op.get("mail", ()):
            inner = json.loads(o["op"])
            ask = a.asks.setdefault(inner["tag"], {"at": p, "ms": o["ms"]}) if "ms" in o else None
            self.mail[key, o["to"]].append((inner, p, now, ask))
            todo.add(o["to"])
        a.timers.pop(op.get("cancel"), None)
        for o in op.get("timers", ()):
            a.timers[o["to"]] = json.loads(o["op"]), p, now + o["ms"]
        if "every" in op:
            a.timers["beat"] = op, p, now + op["every"]
        for c in op.get("calls", ()):
            a.calls[c["tag"]] = dict(c, at=p, tries=[])
        return f"{op['tag']}|{a.padsum}|{saw}"

    def place(self, key, p, e, promise):
        """Says whether an answer's position is in the history, and checks that it is fresh."""
        a = self.actors[key]
        if p >= len(a.state):
            self.no("Q4 Q12 a turn was shown that the history lacks", key, p, e)
            return False
        if p < a.low(e["t0"]):
            self.no(promise + " a stale answer", [key, p, "but", a.low(e["t0"]), "was shown at", a.known[p + 1]], {k: v for k, v in e.items() if k not in ("found", "rows", "turns")})
        return True

    def is_state(self, key, p, s, promise, e):
        a = self.actors[key]
        if tuple(s[:6]) != (a.state[p] or ZERO):
            self.no(promise + " a wrong state", key, p, s, a.state[p], e["k"], e["t"])
        elif a.state[p]:
            while a.hash[p] is None:
                p -= 1
            self.same_run(key, p, s[6], e["k"])

    def is_reply(self, key, p, r, where):
        a = self.actors[key]
        if not r or [r["tag"], r["pos"], r["h"]] != [a.ops[p]["tag"], p, a.hash[p]]:
            return self.no("Q15 Q100 a wrong reply", key, p, a.hash[p], where)
        self.same_run(key, p, r["nonce"], where)
        if a.state[p - 1]:
            self.same_run(key, next(q for q in range(p - 1, 0, -1) if a.hash[q] is not None), r["prev"], where)

    def sends(self):
        tries, lines = defaultdict(list), defaultdict(list)
        for e in self.e["send"]:
            key, r = e["key"], e["a"]
            a, status = self.actors[key], r["status"]
            p = a.ids.get(e["id"])
            tries[key, e["id"]].append(e)
            if e.get("ordered") and p and status in (0, 200, 422):
                lines[e["client"], key].append(e)
            if status in (200, 204, 422):
                if not p:
                    self.no("Q1 Q12 acknowledged and lost", e)
                    continue
                f, erased = a.turns[p], a.erased_at(p)
                if status != 204 and r.get("position") != p or status == 200 and r["token"] != f[TOKEN] or (status == 422) != (f[OUTCOME] == "refused"):
                    self.no("Q15 an answer differs from the history", e, p, f)
                elif f[MESSAGE] == "$erase":
                    pass
                elif r.get("reply") or "no:" in r.get("detail", ""):
                    if erased < e["t0"]:
                        self.no("Q123 Q126 a reply after its erasure" + " (Go client)" * (e["via"] == "go"), e, ["erasure", a.erasures[bisect.bisect_left(a.erasures, p)], erased])
                    if status == 200:
                        self.is_reply(key, p, r["reply"], e)
                elif not any(p <= q <= a.high(e["t"]) for q in a.erasures) or status == 200 and not r.get("erased"):
                    self.no("Q15 a reply is missing with no erasure", e)
            elif (status, r.get("code")) not in ((0, None), (499, None), (503, "unavailable"), (503, "minority"), (429, "overloaded"), (425, "predecessor_missing")):
                op = self.ops[key, e["id"]]
                if not (r.get("code") == "not_yet" and "early_until" in op["op"] or status == 500 and "panic_until" in op["op"]):
                    self.no("Q10 Q36 a sound send got %s %s" % (status, r.get("code")), e)
        for (key, id), es in tries.items():
            a = self.actors[key]
            if id in a.ids:
                at = a.times[a.ids[id]]
                firsts = [e for e in es if e["a"]["status"] == 200 and not e["a"].get("duplicate")]
                if len(firsts) > 1:
                    self.no("Q15 Q173 two first answers", *firsts)
                bar = max((e.get("attempt", 0) for e in es if e["a"].get("settled")), default=0)
                open = [e for e in es if e.get("attempt", INF) > bar or e["t0"] > max(x["t0"] for x in es if x.get("attempt") == bar)]
                for e in es:
                    if e["a"].get("taken_in") and not any(x.get("attempt") == e["a"]["taken_in"] and x["a"]["status"] in (0, 200, 204, 503) and not x["a"].get("duplicate") for x in es):
                        self.no("Q23 taken_in", *es[:4])
                es = open
                if not any(e["t0"] < at + 20 and (e["a"]["status"] in (0, 503, 204, 422) or e["a"]["status"] == 200 and not e["a"].get("duplicate")) for e in es):
                    own = any(e["via"] == "go" and e["a"]["status"] == 200 and e["t0"] < at + 20 for e in es)
                    self.no("Q173 a client's own retry is called a duplicate" if own else "Q21 Q22 Q167 applied, though every attempt was told otherwise", a.turns[a.ids[id]], *es[:4])
        for (_, key), es in lines.items():
            es.sort(key=lambda e: e["seq"])
            ids = self.actors[key].ids
            # One in doubt may have been dropped as not applied, and then applied by a later call.
            es = [e for e in es if e["a"]["status"] or not any(x is not e and x["t0"] < self.actors[key].times[ids[e["id"]]] + 20 for x in tries[key, e["id"]])]
            for x, y in zip(es, es[1:]):
                if ids[x["id"]] > ids[y["id"]]:
                    self.no("Q168 Q169 a Go client's order", ids[x["id"]], x, ids[y["id"]], y)
        for e in self.e["chain"]:
            ps = [self.actors[e["key"]].ids.get(id, INF) for id in e["ids"] or ()]
            if ps != sorted(ps):
                self.no("Q24 Q25 Q35 a chain's order", e, ps)

    def reads(self):
        for e in self.e["peek"]:
            self.place(e["key"], e["p"], e, "Q45")
        for e in self.e["pending"]:
            a, timers = self.actors[e["key"]], {t["name"]: t["due_ms"] for t in e["pending"]["timers"] if t.get("name", "beat") != "beat"}
            if not e["pending"].get("more_timers") and timers not in a.due[a.low(e["t0"]):a.high(e["t"]) + 1]:
                self.no("Q42 pending timers", e, a.low(e["t0"]), a.due[a.low(e["t0"])])
        refusing = [(key, a) for key, a in self.actors.items() if a.refused]
        for e in self.e["refusals"]:
            found = set(map(tuple, e["found"]))
            for key, a in refusing:
                low, high = a.low(e["t0"]), a.high(e["t"])
                gone, going = (max((q for q in a.erasures if q <= x), default=0) for x in (low, high))
                for p in a.refused:
                    if p <= gone if (key, p) in found else going < p <= low and e["t"] - a.times[p] < (1000 * self.begin["retention"] or INF):
                        self.no("Q52 Q123 the list of refusals " + ("has an erased one" if (key, p) in found else "lacks one"), [key, p, e["t0"], e["t"], gone, going], a.turns[p])
                    found.discard((key, p))
            if found:
                self.no("Q52 a refusal that is in no history", found)
        for e in self.e["read"]:
            if self.place(e["key"], e["p"], e, "Q4"):
                self.is_state(e["key"], e["p"], e["s"], "Q4 Q54", e)
        for e in self.e["items"]:
            a = self.actors[e["key"]]
            if self.place(e["key"], e["p"], e, "Q41"):
                items = a.itemsat[bisect.bisect_right(a.itemlog, e["p"]) - 1]
                want = [[k, items[k]] for k in sorted(items) if k > e["after"]]
                if e["length"] != len(items) or e["items"] != (want[:len(e["items"])] if e["more"] else want):
                    self.no("Q41 a wrong page of items", e, want)
        for e in self.e["history"]:
            ps = [t["p"] for t in e["turns"]]
            start = ps[0] if ps and self.begin["retention"] else e["from"]
            a = self.actors[e["key"]]
            lacks = start - 1 if ps else a.low(e["t0"])  # the last turn that was asked for and is not there
            if ps != list(range(start, start + len(ps))) or e["from"] <= lacks < len(a.times) and e["t"] - a.times[lacks] < (1000 * self.begin["retention"] or INF):
                self.no("Q38 Q132 a page of history has a gap, or is stale", {**e, "turns": ps[:30]}, lacks)
        for key, t, e in self.shown():
            a, p = self.actors[key], t["p"]
            if "b" in t or not t.get("erased") or {"reply", "reason"} & set(t.get("r", ())):
                if a.erasures and a.erased_at(p) < e["t0"]:
                    self.no("Q123 Q125 a body after its erasure, in " + e["k"], key, t, [e.get("via"), e["t0"], e["t"], "erased", a.erased_at(p)])
            elif t["f"][MESSAGE] != "$erase" and not any(p <= q and a.times[q] <= e["t"] + SLACK for q in a.erasures):
                self.no("Q124 a turn is erased with no erasure", key, t, e["k"])

    def surveys(self):
        live = [(k, a) for k, a in self.actors.items() if len(a.state) > 1]
        for e in self.e["survey"]:
            kind, head = e["kind"], {k: v for k, v in e.items() if k != "found"}
            if kind == "color":
                value = lambda s: s[2] if s and s[2] not in ("", "none") and (s[2] == e["eq"] if "eq" in e else s[2].startswith(e["starts"])) else None
            elif kind == "rank":
                value = lambda s: s[3] if s and e["gt"] < s[3] <= e["lte"] else None
            else:
                value = lambda s: s and 1
            promise = "Q112 Q114" if kind in ("color", "rank") else "Q43"
            within = lambda key: key.startswith(e.get("prefix", "")) and key.startswith(e.get("scope", ""))
            found, keys, order, least, most = set(), set(), [], 0, 0
            for key, p, v in e["found"]:
                keys.add(key)
                if not within(key):
                    self.no("Q270 Q43 a key out of reach", key, head)
                if self.place(key, p, e, promise):
                    want = value(self.actors[key].state[p])
                    if want is None or (key, want) in found or kind != "states" and v not in (None, want):
                        self.no(promise + " found wrongly, or twice", [key, p, v, want], head)
                    else:
                        order.append(want)
                    found.add((key, want))
                    if kind == "states":
                        self.is_state(key, p, v, "Q43", e)
            if order != sorted(order):
                self.no("Q115 out of order", head)
            for key, a in live:
                if key not in keys and within(key):
                    low = a.low(e["t0"])
                    values = {value(s) for s in a.state[low:max(low, a.high(e["t"])) + 1]}
                    most += values != {None}
                    if len(values) == 1 and None not in values:
                        least += 1
                        if "count" not in e:
                            self.no(promise + " left out", [key, low], head)
            if not least <= e.get("count", least) <= most:
                self.no("Q114 a wrong count", [least, most], head)

    def streams(self):
        at = {e["w"]: e["from"] for e in self.e["watch"]}
        for e in self.e["watched"]:
            if e["turn"]["p"] != at[e["w"]]:
                self.no("Q44 a watch skipped or repeated", at[e["w"]], e)
            at[e["w"]] = e["turn"]["p"] + 1
        for e in self.e["watchend"]:
            a = self.actors[e["key"]]
            if at[e["w"]] < len(a.state) and not self.begin["retention"]:
                self.waits.append(("Q44 a watch stalled", e["key"], max(e["t0"], a.known[at[e["w"]]]), e["t"], {}))
        for e in self.e["watcherr"] + self.e["feederr"]:
            if not ((self.begin["retention"] or self.e["recover"]) and re.search("expired|retention|recover", e["err"])):
                self.no("Q44 Q101 a stream ended", e)
        readers, final = {}, {}
        for e in sorted(self.e["feed"] + self.e["page"], key=lambda e: e["t"]):
            if e["k"] == "feed":
                parent = readers.get(e["parent"], {})
                readers[e["r"]] = dict(e, at=dict(parent.get("at", {})), sp={}, copy={}, own=set(), first=None, caught=[], last=None)
                continue
            r = readers[e["r"]]
            r["first"], r["last"] = r["first"] or e, e
            for row in e["rows"] or ():
                key = row["key"]
                a, p = self.actors[key], row["turn"]["p"] if "turn" in row else 0
                if p:
                    if key in r["at"] or r["start"] == "oldest":
                        ok = p == r["at"].get(key, 0) + 1
                    else:
                        ok = p <= a.high(r["first"]["t"]) + 1 and p <= r["copy"].get(key, INF) + 1
                    if not ok:
                        self.no("Q101 Q104 the feed skipped or repeated", [key, r["at"].get(key), p, r["start"], r["part"], e["via"], e["t"]])
                    r["at"][key] = p
                    r["own"].add(key)
                    if r["caught"] and p < len(a.known) and a.known[p] < r["caught"][-1]:
                        self.no("Q103 caught_up too soon", [key, p, a.known[p], r["caught"][-1], r["start"]])
                elif key in r["copy"]:
                    self.no("Q104 twice in a copy", key)
                else:
                    r["copy"][key] = row["sp"]
                if "sp" in row and self.place(key, row["sp"], e, "Q105"):
                    self.is_state(key, row["sp"], row["s"] or ZERO, "Q105", e)
                    if row["sp"] < max(p, r["sp"].get(key, 0)) or bool(row.get("ended")) != (a.state[row["sp"]] is None):
                        self.no("Q105 a state went back, or ended is wrong", row, r["sp"].get(key))
                    r["sp"][key] = row["sp"]
            if e["caught_up"]:
                r["caught"].append(e["t0"])
        failed = {e["r"] for e in self.e["feederr"]}
        parts = [r for r in readers.values() if r["part"] in ("1/4", "2/4", "2/2")]
        for key, a in list(self.actors.items()):
            last = len(a.state) - 1
            if len(parts) == 3 and not failed and (sum(key in r["own"] for r in parts) > 1 or max(r["at"].get(key, 0) for r in parts) != last):
                self.no("Q106 parts overlap, or have a gap", key)
            for r in readers.values():
                if r["part"] or r["r"] in failed or not r["first"]:
                    continue
                if r["at"].get(key, 0) != last and (r["start"] == "oldest" or key in r["at"] or a.high(r["first"]["t"]) < last):
                    self.no("Q101 the feed lacks last turns", [key, r["at"].get(key), last, r["start"]])
                if r["start"] == "copy" and key not in r["copy"] and all(a.state[a.low(r["t"]):]):
                    self.no("Q104 not in the copy", key)

    def exchanges(self):
        owner, books = {}, defaultdict(list)
        for e in self.e["bank"]:
            d = e["d"]
            call = self.actors[d["key"]].calls.get(d["tag"])
            books[e["call"]].append(e)
            if not call or call["at"] != d["at"]:
                self.no("Q3 Q65 a call of no saved turn", e)
                continue
            self.same_run(d["key"], d["at"], d["nonce"], e)
            call["tries"].append(e)
            who = d["key"], call.get("name") or d["tag"]
            if owner.setdefault(e["call"], who) != who or owner.setdefault(who, e["call"]) != e["call"]:
                self.no("Q65 Q67 one call has two keys, or two have one", e, who)
            if self.before and self.before.owner.get(who, e["call"]) != e["call"] and (call.get("name") or self.actors[d["key"]].turns[d["at"]][TOKEN] < 1 << 52):
                self.no("Q67 Q240 a key changed in a restore", e, who)
        self.owner = owner
        for key, a in list(self.actors.items()):
            done, unnamed, answered = set(), collections.Counter(), {}
            for p in a.sequels:
                f, r = a.turns[p], a.result[p]
                if p not in a.body:
                    unnamed[f[MESSAGE] == "answered"] += 1
                    continue
                tag = a.body[p][0]
                x = (a.asks if f[MESSAGE] == "answered" else a.calls).get(tag)
                if not x or tag in done or any(x["at"] <= q < p for q in a.erasures):
                    self.no("Q60 Q65 Q127 a sequel ran twice, for nothing, or after an erasure", key, p, f, tag)
                    continue
                done.add(tag)
                if f[MESSAGE] == "answered":
                    if r["outcome"] == "timed_out":
                        if f[TIME] + 1 < a.times[x["at"]] + x["ms"]:
                            self.no("Q60 an early time-out", key, p, f)
                    elif "answer" not in x or (r["outcome"] == "replied") != (self.actors[x["answer"][0]].turns[x["answer"][1]][OUTCOME] == "applied"):
                        self.no("Q60 an answer that nobody gave", key, p, f, r)
                    elif r["outcome"] == "replied":
                        self.is_reply(*x["answer"], r["reply"], f)
                    continue
                x["end"], x["result"] = p, r
                if self.before:
                    continue
                if r["outcome"] == "replied" and not any(t["status"] == 200 and t["serial"] == r["reply"]["serial"] for t in x["tries"]) or r["outcome"] == "refused" and not any(t["status"] == 402 for t in x["tries"]):
                    self.no("Q65 a sequel's answer is not in the books", key, p, f, r, x)
                if r.get("may_have_acted") is False and any(t["status"] != 412 for t in x["tries"]):
                    self.no("Q72 the service acted", key, p, f, r, x)
                if any(t["t"] > a.known[p] + 3000 and not self.during(a.times[x["at"]], t["t"]) for t in x["tries"]):
                    self.no("Q71 an attempt after the sequel", key, p, f, r, x)
                why = r.get("reason")
                if why == "gave_up" and not x.get("attempts") or why in ("timed_out", "timeout") and f[TIME] + 1 < a.times[x["at"]] + x.get("ms", INF) or why == "cancelled" and not any(o and o.get("cancel_call") == x.get("name", 0) for o in a.ops[x["at"]:p]):
                    self.no("Q69 Q70 Q71 a call ended without cause", key, p, f, r, x)
            for tag, x in a.calls.items():
                if "name" in x and "end" in x:
                    prior = answered.get(x["name"])
                    used = bool(prior and (prior["end"] > x["at"] or prior["result"]["outcome"] != "unanswered"))
                    if used != (x["result"].get("reason") == "name_used") and (used or not a.erasures) or used and x["tries"]:
                        self.no("Q68 one name, one call", key, x, prior)
                    if x["result"].get("reason") != "name_used":
                        answered[x["name"]] = x
            erased = a.erasures[-1] if a.erasures else 0
            for asks, xs in ((True, a.asks), (False, a.calls)):
                open = [(tag, x["at"]) for tag, x in xs.items() if tag not in done]
                if any(at > erased for _, at in open) or unnamed[asks] > len(open):
                    self.no("Q60 Q65 a sequel is missing, or there is one too many", key, open[-3:], unnamed[asks])
            for tag, x in a.calls.items():
                if not self.before and not x["tries"] and not {"name", "ms"} & set(x) and not x.get("attempts") and x.get("result", {}).get("reason") != "skipped":
                    self.no("Q65 Q127 a call was never made", key, x)

    def during(self, t0, t1):
        return [f for f in self.e["fault"] if f["t0"] < t1 and t0 < f["t"] + 1000]

    def time(self):
        for m in self.e["minority"]:
            for e in self.e["send"] + self.e["read"] + self.e["items"] + self.e["history"] + self.e["page"]:
                if e["via"] in m["nodes"] and m["t0"] + 5000 < e["t0"] and e["t"] < m["t"] and e.get("a", {"status": 200})["status"] in (200, 204, 422):
                    self.no("Q8 a minority answered", e, m)
            for key, a in self.actors.items():
                for p in range(a.high(m["t0"] + 5000) + 1, a.high(m["t"]) + 1):
                    if a.turns[p][NODE] in m["nodes"] and a.known[p] < m["t"]:
                        self.no("Q8 a minority committed", key, a.turns[p], m)
        marks = sorted([f[t] for f in self.e["fault"] for t in ("t0", "t") if f.get("outage") or t == "t0"] + [e["t"] for e in self.e["jab"] + self.e["minority"]])
        self.longest = 0
        for what, key, t0, t1, op in self.waits + [("Q9 an actor did not resume", e["key"], e["t0"], e["t"], {}) for e in self.e["probe"] + [s for s in self.e["send"] if s.get("limit") == 30000 and s["library"] == "typescript"]]:
            if t1 - t0 > 3000 and not (op.get("panic_until") or op.get("early_until")):
                ts = [t0] + [t for t in marks if t0 < t < t1] + [t1]
                for x, y in zip(ts, ts[1:]):
                    faults = self.during(x, y)
                    if not any(f.get("outage") and y <= f["t"] for f in faults):
                        self.longest = max(self.longest, y - x)
                        if y - x > 15000:
                            self.no(f"{what} in 15 s, under {'+'.join(f['kind'] for f in faults)}", [key, x, y])

    def rest(self):
        for e in self.e["late"]:
            faults = self.during(e["t0"], e["t"])
            if not any(f["kind"] in ("pause", "move", "narrow") and f["node"] == e["via"] or f["kind"] == "storm" for f in faults) and not any(j["node"] == e["via"] and e["t0"] - 3500 < j["t"] < e["t"] for j in self.e["jab"]):
                self.no(f"{'Q46' if e['path'] == 'watch' else 'Q283'} a late answer, under {'+'.join(f['kind'] for f in faults)}", e)
        for e in self.e["exit"]:
            kinds = {f["kind"] for f in self.during(e["t"], e["t"]) if f["kind"] in ("boom", "deploy") or f["node"] == e["node"]}
            kinds |= {"eio" for f in self.during(0, e["t"]) if f["kind"] == "corrupt" and f["node"] == e["node"]}
            if e["itself"] and not ("boom" in kinds and e["code"] in (2, 77) or kinds & {"eio", "full"} and e["code"] == 1):
                self.no("Q10 a node ended by itself", e, kinds)
            elif not e["itself"] and e["code"] > 0 and kinds & {"term", "deploy"}:
                self.no("Q205 SIGTERM", e)
        for f in self.e["fault"]:
            deaths = [e["node"] for e in self.e["exit"] if e["itself"] and f["t0"] < e["t"] < f["t"]]
            if f["kind"] == "boom" and len(deaths) > self.begin["replicas"] // 2 + 1:
                self.no("Q75 one message killed more than a majority", f, deaths)
        for e in self.e["misuse"]:
            if e["a"]["status"] not in (e["want"], 0, 503, 429):
                self.no({400: "Q30 Q32 Q33", 503: "Q22 Q29", 401: "Q267", 403: "Q269 Q273", 409: "Q18", 421: "Q28"}[e["want"]] + " a bad request", e)
        for e in self.e["failed"]:
            if e["a"]["status"] not in (0, 503, 429, 403 * ("prefix=e" in e["path"])) and not ("/rank" in e["path"] and e["a"]["status"] in (404, 410) and any(f["kind"] == "deploy" for f in self.e["fault"])):
                self.no("Q37 Q117 a sound read got %d" % e["a"]["status"], e)
        for e in self.e["miscount"]:
            self.no("Q1 Q167 a filler's count", e)
        for e in self.e["brief"]:
            if e["a"]["status"] == 200 and e["t"] - e["t0"] < 1000 * self.begin["retention"] and not e["a"].get("duplicate"):
                self.no("Q17 an id was forgotten within the retention", e)
        for e in self.e["memory"]:
            if e["mib"] > self.begin["memory"]:
                self.no("Q287 memory", e)
        for e in self.e["readyz"]:
            if self.begin["replicas"] == 3 and e["for"] not in e["body"]:
                self.no("Q190 Q192 a waiting node does not say for whom", e)
        for e in self.e["malformed"]:
            self.no("Q30 Q34 Q36 a malformed answer", e)
        for e in self.e["stuck"] + [e for e in self.e["whole"] if e["why"]]:
            self.no("Q10 Q194 Q214 Q221 Q222 the cluster did not mend itself", e)

    def restore(self):
        e = self.e["restore"][0]
        if e["code"] or self.e["stuck"] or not self.e["rested"]:
            return self.no("Q230 Q232 the restore failed, or work is stuck", e, *self.e["stuck"])
        for r in self.e["release"]:
            if self.e["bank"] and self.e["bank"][0]["t"] < r["t"]:
                self.no("Q239 a call left before its release", self.e["bank"][0])
            if self.e["oldcursor"][0]["a"]["status"] != 410:
                self.no("Q107 Q233 a cursor from before the restore", self.e["oldcursor"][0])
        t0 = next(b["t0"] for b in self.before.e["backup"] if b["place"] == e["place"])
        for key, old in list(self.before.actors.items()):
            new = self.actors[key]
            kept = sum(f[TOKEN] < 1 << 52 for f in new.turns.values())
            if kept < old.low(t0) or any(new.turns.get(p) != old.turns.get(p) for p in range(1, kept + 1)):
                self.no("Q230 Q243 a restore lacks turns, or has others", [key, kept, old.low(t0)])


def load(path):
    with open(path) as f:
        return [json.loads(line) for line in f]


def libraries(c):
    """For each small client: its answers by status, and its longest wait under each fault."""
    found = {}
    for e in c.e["send"]:
        if "library" in e:
            f = found.setdefault(e["library"], {"status": collections.Counter(), "ms": {}})
            f["status"][e["a"]["status"]] += 1
            if e["limit"] == 30000 and e["t"] - e["t0"] > 1500:
                kind = "+".join(x["kind"] for x in c.during(e["t0"], e["t"]))
                f["ms"][kind] = max(f["ms"].get(kind, 0), round(e["t"] - e["t0"]))
    return found


def main(out):
    gc.disable()
    c = Check(load(out + "/record.jsonl"))
    bad = dict(c.bad)
    if os.path.exists(out + "/restored.jsonl") and not c.begin["retention"]:
        bad.update({k + " (restored)": v for k, v in Check(load(out + "/restored.jsonl"), c).bad.items()})
    for log in glob.glob(out + "/*.log"):
        name = os.path.basename(log)[:-4]
        old = any(f["kind"] in ("old", "corrupt") and f["node"] == name for f in c.e["fault"])
        for line in open(log, errors="replace"):
            if re.search(r"^panic: (?!planned)|^fatal error|diverg|differ", line[:300]) or not old and re.search("corrupt|checksum|set.{0,20}aside", line[:300]):
                bad.setdefault("Q197 Q207 a node's log tells of damage", []).append(name + " " + line[:400].strip())
    for what, cases in sorted(bad.items()):
        print(f"BROKEN {what}: {len(cases)}")
        for case in cases[:int(os.environ.get("SHOW", 2))]:
            print("   ", case)
    n = {k: len(v) for k, v in c.e.items()}
    print("TOTAL", json.dumps({"broken": len(bad), "turns": sum(len(a.turns) for a in c.actors.values()), "erasures": sum(len(a.erasures) for a in c.actors.values()),
          **{k: n.get(k, 0) for k in "send read history items survey watched page bank parked fault jab backup".split()},
          "counted": {w: sum(e["answers"] for e in c.e["counted"] if e["who"] == w) for w in ("plain", "flood")}, "deaths": sum(e["itself"] for e in c.e["exit"]), "libraries": libraries(c), "early_503_without_fault": collections.Counter(e["a"].get("detail", "")[:60] for e in c.e["early"] if not c.during(e["t0"] - 3000, e["t"])), "crowd": sum(e["answers"] for e in c.e["crowd"]), "shards": [c.e["whole"][0]["shards"], c.e["whole"][-1]["shards"]], "longest_wait": round(c.longest), "mib": max(e["mib"] for e in c.e["memory"])}))
    return int(bool(bad))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
