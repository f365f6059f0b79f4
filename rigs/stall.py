"""stall.py MODE SEED PID PID PID: disturbs three nodes from the 6th second to the 14th."""
import os, random, signal, sys, threading, time

def stall(seed: int, pid: int, run: float, stop: float, most: float) -> None:
    r = random.Random(seed)
    time.sleep(6)
    began = time.time()
    while time.time() - began < 8:
        time.sleep(r.expovariate(1 / run))
        os.kill(pid, signal.SIGSTOP)
        time.sleep(min(r.expovariate(1 / stop), most))
        os.kill(pid, signal.SIGCONT)

mode, seed, pids = sys.argv[1], int(sys.argv[2]), [int(p) for p in sys.argv[3:]]
plans = {"one": [None, None, (0.08, 0.1, 0.19)], "all": [(0.08, 0.08, 0.19)] * 3, "deep": [(0.1, 0.06, 0.19), (0.1, 0.06, 0.19), (0.04, 0.12, 0.19)]}
for i, (pid, plan) in enumerate(zip(pids, plans[mode])):
    if plan:
        threading.Thread(target=stall, args=(seed * 10 + i, pid, *plan)).start()
