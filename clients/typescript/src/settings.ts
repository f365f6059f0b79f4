// Reads a client's settings as they come from variables and files, and from callers that have no types.

/** Each text may hold several, with commas or spaces between them, as $KEELHAUL_URL does. */
export function addresses(urls: string | readonly string[]): string[] {
  const found = [urls].flat().join().match(/[^,\s\p{Cf}]+/gu);
  if (!found) throw new TypeError("urls is empty; give the address of at least one node");
  return found.map((url) => {
    if (!/^https?:\/\/[^/?#;"'$()<>={}]+(?<!:)(\/[^?#]*)?$/i.test(url) || !URL.canParse(url)) {
      throw new TypeError(`"${url}" is not a node's address; write it like https://10.0.0.1:7700`);
    }
    return url.replace(/^https?/i, (scheme) => scheme.toLowerCase()).replace(/\/+$/, "");
  });
}

/** Drops what a file or a terminal leaves around a token. The error does not show the text. */
export function bareToken(text: string | undefined): string {
  const token = (text ?? "").replace(/^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu, "");
  if (/[^!-~]|^["'${]/.test(token)) {
    throw new TypeError('the token has characters that no token has; give it alone, without quotes or "Bearer"');
  }
  return token;
}

/** A string, as from `process.env`, would be joined to the time and not added to it. */
export function milliseconds(name: string, value: number): number {
  if (typeof value !== "number" || Number.isNaN(value)) {
    throw new TypeError(`${name} must be a number of milliseconds, not the ${typeof value} ${value}`);
  }
  return value;
}
