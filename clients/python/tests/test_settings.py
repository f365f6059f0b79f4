"""Settings as they come from variables and files."""

import json
import unittest
from pathlib import Path

from keelhaul import Client
from keelhaul._settings import addresses, bare_token

CASES = json.loads((Path(__file__).parents[2] / "testdata/settings.json").read_bytes())


class SettingsTest(unittest.TestCase):
    def test_what_has_one_meaning_is_understood(self) -> None:
        for urls in CASES["urls"]["understood"]:
            self.assertEqual({*addresses(urls), *addresses([urls])}, {"https://a:1"})
        for token in CASES["tokens"]["understood"]:
            self.assertEqual(bare_token(token), "keelhaul_X")

    def test_the_rest_is_refused_at_once(self) -> None:
        for name, values, cause in [
            ("urls", [*CASES["urls"]["refused"], None], "address"),
            ("token", CASES["tokens"]["refused"], "^(?!.*keelhaul_X).*give it alone"),
            ("timeout", ["30", None, 0, float("nan")], "number of seconds"),
        ]:
            for value in values:
                with self.subTest(value), self.assertRaisesRegex(ValueError, cause):
                    Client(**{"urls": "https://a:1", name: value})  # type: ignore[arg-type]
