// Connections through $HTTPS_PROXY. The rules are Go's, so that one $NO_PROXY suits every client.

import { request } from "node:http";
import { BlockList, isIP, type Socket } from "node:net";

const variable = (name: string): string => process.env[name] || process.env[name.toLowerCase()] || "";
const bare = (host: string): string => host.replace(/^\[|\]$/g, "");

/** Returns the proxy for a URL, or "" for none. */
export function proxyFor({ protocol, hostname, port }: URL): string {
  const proxy = variable("HTTPS_PROXY");
  if (!proxy || protocol !== "https:" || hostname === "localhost") return "";
  const exempt = ["127.0.0.0/8", "::1", ...variable("NO_PROXY").toLowerCase().split(",")];
  return exempt.some((entry) => matches(entry.trim(), bare(hostname), port || "443")) ? "" : proxy;
}

function matches(entry: string, host: string, port: string): boolean {
  const name = isIP(entry) ? entry : bare(entry.replace(new RegExp(`:${port}$`), ""));
  const [family, width] = isIP(host) === 6 ? (["ipv6", 128] as const) : (["ipv4", 32] as const);
  const [, address = "", bits = width] = /^([^/]*)(?:\/(\d+))?$/.exec(name) ?? [];
  if (isIP(host) && isIP(address) === isIP(host) && Number(bits) <= width) {
    const range = new BlockList();
    range.addSubnet(address, Number(bits), family);
    return range.check(host, family);
  }
  const parent = name.replace(/^\*?\./, "");
  return entry === "*" || host === name || (parent !== "" && host.endsWith(`.${parent}`));
}

export function tunnel(proxy: string, to: URL, signal: AbortSignal): Promise<Socket> {
  return new Promise((resolve, reject) => {
    const whole = proxy.includes("://") ? proxy : `http://${proxy}`;
    if (!/^http:/i.test(whole) || !URL.canParse(whole)) {
      throw new Error("$HTTPS_PROXY must be like http://HOST:PORT, or $NO_PROXY have the nodes");
    }
    const { origin, username, password } = new URL(whole);
    const path = `${to.hostname}:${to.port || 443}`;
    const headers: Record<string, string> = { Host: path };
    const user = Buffer.from(decodeURIComponent(`${username}:${password}`));
    if (username) headers["Proxy-Authorization"] = `Basic ${user.toString("base64")}`;
    const fail = (why: string) => reject(new Error(`$HTTPS_PROXY gives no connection to ${path}: ${why}`));
    request(origin, { method: "CONNECT", path, headers, signal, agent: false })
      .on("error", ({ message }) => fail(signal.aborted ? "it stayed silent" : message))
      .on("connect", ({ statusCode }, socket) => {
        if (statusCode === 200) return resolve(socket.setNoDelay());
        socket.destroy();
        fail(`it answered ${statusCode}`);
      })
      .end();
  });
}
