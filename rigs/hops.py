"""hops.py DIR: the mean time of each hand-over, in ms, on the way by the follower that answered first."""
import sys, glob, bisect, collections as c, statistics as st
at, times, acks, late = {}, c.defaultdict(list), c.defaultdict(list), []
for f in glob.glob(sys.argv[1] + "/trace.*"):
    n = int(f.rsplit(".", 1)[1])
    for l in open(f):
        t, k, a, b, x = l.split(); t, a, b, x = int(t), int(a), int(b), int(x)
        if k in "FSWT":
            times[n, k, a if k == "W" else 0].append(t)
            if k == "T" and a: late.append(t % a)
        elif k == "K": acks[n, a].append((b, t, x))
        else: at.setdefault((n, k, a, b), t)
for v in times.values(): v.sort()
def after(key, t):
    v = times[key]; return v[bisect.bisect_left(v, t)]
def before(key, t):
    v = times[key]; return v[max(bisect.bisect_left(v, t) - 1, 0)]
first = {}
for (n, s), v in acks.items():
    top = v[0][0]
    for i, t, x in v:
        for j in range(top + 1, i + 1): first[n, s, j] = (t, x)
        top = max(top, i)
rows = []
for (n, k, s, i), p in at.items():
    if k != "P": continue
    try:
        kk, f = first[n, s, i]; r, b, a = (at[f, x, s, i] for x in "RBA")
        w = min(after((n, "W", f), p), r); fl = min(after((n, "F", 0), p), w)
        sy = max(before((f, "S", 0), a), b); w2 = min(after((f, "W", n), a), kk)
        v = [p, fl, w, r, b, sy, a, w2, kk] + [at[n, x, s, i] for x in "CYD"]
        rows.append([y - x for x, y in zip(v, v[1:])])
    except (KeyError, IndexError): pass
names = "round write net store queue sync write net commit wake apply".split()
rows.sort(key=sum)
for label, some in ("all", rows), ("top2%", rows[-len(rows) // 50:]):
    print(f" {label} {st.mean(map(sum, some))/1e6:.2f}:", " ".join(f"{n} {st.mean(x)/1e6:.2f}" for n, x in zip(names, zip(*some))), f"timer {st.mean(late or [0])/1e6:.2f}" if some is rows else "")
