// Settings as they come from variables and files.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Client } from "keelhaul";
import { trusting } from "keelhaul/node";
import { addresses, bareToken } from "../dist/settings.js";

type Cases = Record<"urls" | "tokens", { understood: string[]; refused: string[] }>;
const cases: Cases = JSON.parse(readFileSync(new URL("../../testdata/settings.json", import.meta.url), "utf8"));
const urls = "https://a:1";

test("settings that have one meaning are understood", () => {
  for (const text of cases.urls.understood) {
    assert.deepEqual(new Set([...addresses(text), ...addresses([text])]), new Set([urls]));
  }
  for (const token of cases.tokens.understood) assert.equal(bareToken(token), "keelhaul_X");
});

test("other settings are refused at once", async () => {
  for (const urls of cases.urls.refused) assert.throws(() => new Client({ urls }), /address/, urls);
  for (const token of cases.tokens.refused) {
    assert.throws(() => new Client({ urls, token }), /^(?!.*keelhaul_X).*give it alone/);
  }
  assert.throws(() => trusting("keys/ca.crt"), /the text of ca.crt/);
  const client = new Client({ urls, fetch: () => assert.fail("it was sent") });
  for (const timeoutMs of ["5000", NaN] as number[]) {
    assert.throws(() => new Client({ urls, timeoutMs }), /number of milliseconds/);
    await assert.rejects(async () => client.actor("t", "k").send("m", {}, { timeoutMs }), /number of milliseconds/);
  }
});
