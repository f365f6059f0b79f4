"""An actor gets 200 messages a second. After the first second, its commits or its turns become slow."""

import json
import unittest
from pathlib import Path

from keelhaul._chain import Reach

CASES = json.loads((Path(__file__).parents[2] / "testdata/reach.json").read_bytes())


class ReachTest(unittest.TestCase):
    def test_chains_are_long_for_a_slow_host_and_short_for_a_slow_actor(self) -> None:
        for case in CASES:
            with self.subTest(case["name"]):
                reach, now_ms, sent = Reach(), 0, 0
                while now_ms < 10_000:
                    length = min(reach.riders(), now_ms // 5 - sent) + 1
                    took_ms = 5 if now_ms < 1000 else case["commitMs"] + length * case["turnMs"]
                    self.assertLessEqual(took_ms, case["longestChainMs"])
                    self.assertLessEqual(now_ms + took_ms - 5 * sent, case["longestWaitMs"])
                    reach.answered(length, took_ms / 1000)
                    now_ms, sent = now_ms + took_ms, sent + length
