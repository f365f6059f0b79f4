// Finds the numbers in a text of JSON that JavaScript would read as others.

/** A float keeps any 15 digits, unless it is very large or very small. */
const MAY_ROUND = /\d[\d.]{15}|\d[eE][+-]?\d{3}/;

/** Says whether a text has a fraction or an exponent that would come back as another number. Integers are exact. */
export function wouldRound(json: string): boolean {
  if (!MAY_ROUND.test(json)) return false;
  let inString = false;
  for (const [token] of json.matchAll(/\\.|"|\d[\d.eE+-]*/g)) {
    if (token === '"') inString = !inString;
    if (inString || !/^\d+[.eE]/.test(token)) continue;
    const float = Number(token);
    if (!Number.isFinite(float) || canonical(token) !== canonical(float.toExponential())) return true;
  }
  return false;
}

/** Spells equal decimals alike. */
function canonical(decimal: string): string {
  const [mantissa = "", exponent = "0"] = decimal.split(/[eE]/);
  const [whole = "", fraction = ""] = mantissa.split(".");
  const digits = (whole + fraction).replace(/^0+/, "");
  let end = digits.length;
  while (digits[end - 1] === "0") end--;
  return end === 0 ? "0" : `0.${digits.slice(0, end)}e${Number(exponent) + digits.length - fraction.length}`;
}
