// Finds an actor's slice, by which the routes say where it lives. The function is frozen.

const p1 = 0x9e3779b185ebca87n;
const p2 = 0xc2b2ae3d27d4eb4fn;
const p3 = 0x165667b19e3779f9n;
const p4 = 0x85ebca77c2b2ae63n;
const p5 = 0x27d4eb2f165667c5n;
const encoder = new TextEncoder();

/** Returns the top 14 bits of XXH64 of "type/key". */
export function sliceOf(type: string, key: string): number {
  return Number(xxh64(encoder.encode(`${type}/${key}`)) >> 50n);
}

/** XXH64 with the seed 0. */
function xxh64({ buffer, byteOffset, length }: Uint8Array): bigint {
  const data = new DataView(buffer, byteOffset, length);
  let at = 0;
  let h = p5;
  if (length >= 32) {
    let lanes = [p1 + p2, p2, 0n, -p1];
    for (; at + 32 <= length; at += 32) lanes = lanes.map((lane, i) => round(lane, data.getBigUint64(at + 8 * i, true)));
    h = [1n, 7n, 12n, 18n].reduce((sum, bits, i) => sum + rotate(lanes[i]!, bits), 0n);
    for (const lane of lanes) h = (h ^ round(0n, lane)) * p1 + p4;
  }
  h += BigInt(length);

  for (; at + 8 <= length; at += 8) h = rotate(h ^ round(0n, data.getBigUint64(at, true)), 27n) * p1 + p4;
  for (; at + 4 <= length; at += 4) h = rotate(h ^ (BigInt(data.getUint32(at, true)) * p1), 23n) * p2 + p3;
  for (; at < length; at++) h = rotate(h ^ (BigInt(data.getUint8(at)) * p5), 11n) * p1;

  h = low64(h);
  h = low64((h ^ (h >> 33n)) * p2);
  h = low64((h ^ (h >> 29n)) * p3);
  return h ^ (h >> 32n);
}

function round(lane: bigint, word: bigint): bigint {
  return rotate(lane + word * p2, 31n) * p1;
}

function rotate(x: bigint, bits: bigint): bigint {
  return (x << bits) | (low64(x) >> (64n - bits));
}

/** Only a shift to the right can bring the overflow of earlier steps into these, so it is dropped only then. */
function low64(x: bigint): bigint {
  return BigInt.asUintN(64, x);
}
