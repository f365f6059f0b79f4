"""stall.py SEED PID...: stops each process at random for half of the time, and the last for more during a spell."""
import os, random, signal, sys, threading, time

def stall(seed: int, pid: int, worst: bool) -> None:
    r, began = random.Random(seed), time.time()
    while True:
        spell = worst and 6 < time.time() - began < 10
        time.sleep(r.expovariate(1 / (0.02 if spell else 0.07)))
        os.kill(pid, signal.SIGSTOP)
        time.sleep(min(r.expovariate(1 / 0.08), 0.2))
        os.kill(pid, signal.SIGCONT)

for i, pid in enumerate(sys.argv[2:]):
    threading.Thread(target=stall, args=(int(sys.argv[1]) * 10 + i, int(pid), pid == sys.argv[-1])).start()
