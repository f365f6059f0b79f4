#!/usr/bin/env python3
"""One of a source's partitions has no leader. Its connector is restarted, and a record is written to a sound partition.
With --control the connector is not restarted."""
import os, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connect_rig"))
from world import CONTROL, main, record, until


def case(w):
    w.start_kafka()
    w.start_cluster(1)
    # The first broker gets Kafka's own topics, the bookmarks and the first partition.
    w.topic("in")
    w.topic("dead")
    w.configure("sources:\n- {name: s, topic: in, type: ledger, message: add, ids: shared, dead_letters: dead}")
    c = w.connector()
    w.produce("in", [record("k", {"n": 1})])
    assert until(lambda: w.committed("s", "in") == 1), c.says()
    with open(f"{w.dir}/kafka2.properties", "w") as file:
        file.write("process.roles=broker\nnode.id=2\ncontroller.quorum.voters=1@127.0.0.1:9093\nlisteners=PLAINTEXT://127.0.0.1:9292\n"
                   f"controller.listener.names=CONTROLLER\nbroker.heartbeat.interval.ms=500\nlog.dirs={w.dir}/kafka2\n")
    subprocess.run(w.java("kafka.tools.StorageTool", "format", "--cluster-id", "a2VlbGhhdWwtY29ubmVjdA", "--config", file.name), check=True, capture_output=True)
    second = w.spawn(w.java("kafka.Kafka", file.name), f"{w.dir}/kafka2.log")
    assert until(lambda: subprocess.check_output(["ss", "-Hltn", "sport = 9292"]), 90)
    time.sleep(3)
    w.kafka("grow", "in", partitions=3)
    assert until(lambda: any(name.startswith("in-") for name in os.listdir(f"{w.dir}/kafka2")))
    time.sleep(12)
    second.kill()
    time.sleep(8)
    if not CONTROL:
        c.stop()
        c.start()
    w.produce("in", [record("k", {"n": 2})])
    return not until(lambda: w.entries("k") == [1, 2], 40), f"of the sound partition's records the actor has {w.entries('k')}; /readyz says: {c.says()}"


main(case)
