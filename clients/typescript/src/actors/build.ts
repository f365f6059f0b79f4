// Which release a worker is: all the files that it has loaded, and those that its own name in a later import.
// A node's first worker writes them into the pin, which the node gives to all later ones.
// The second adds the data files that it has read. See pinned.ts.

import { spawnSync } from "node:child_process";
import { createHash } from "node:crypto";
import { closeSync, fstatSync, readFileSync, readSync, statSync, writeFileSync, writeSync } from "node:fs";
import { Session } from "node:inspector";
import Module, { createRequire } from "node:module";
import { basename, isAbsolute } from "node:path";
import { fileURLToPath } from "node:url";

import { Literal } from "./forms.js";
import { DATA, type Data, type DataFiles, IN_FORCE, PIN_FILE, PIN_VARIABLE, PRELOAD } from "./pinned.js";

interface Pin {
  preload: string;
  command: string;
  main: string | undefined;
  /** The files that had not been loaded yet. */
  late: string[];
  /** By path. Native modules have no source. */
  sources: Record<string, string>;
  digests: Record<string, string>;
  /** The files that each file names, by those names. */
  resolved: Record<string, Record<string, string>>;
  madeMs: number;
  data?: Data;
}

/** The hello's fields. */
export interface Build {
  code: Literal;
  pin?: typeof PIN_VARIABLE;
}

export function identify(): Build {
  const { size, ctimeMs } = fstatSync(PIN_FILE);
  const build = size ? { code: checkPin(size, ctimeMs) } : writePin(ctimeMs);
  closeSync(PIN_FILE);
  return build;
}

function writePin(madeMs: number): Build {
  const main = process.argv[1] && resolve(process.argv[1], process.argv[1]);
  // The program may itself be installed as a package.
  const home = main?.match(/^.*\/node_modules\/(@[^/]+\/)?[^/]+(?=\/)/)?.[0];
  const isOwn = (file: string) => !installed(home && file.startsWith(`${home}/`) ? file.slice(home.length) : file);
  const command = process.argv.map((word) => basename(word)).join();
  const pin: Pin = { preload: PRELOAD, command, main, late: [], sources: {}, digests: {}, resolved: {}, madeMs };
  const files = loadedFiles();
  for (const file of files) {
    const content = readFileSync(file);
    pin.digests[file] = digestOf(content);
    if (file.endsWith(".node")) continue;
    pin.sources[file] = content.toString();
    if (!isOwn(file)) continue;
    pin.resolved[file] = importedBy(file, pin.sources[file]);
    for (const other of Object.values(pin.resolved[file])) {
      if (!files.has(other)) pin.late.push(other);
      files.add(other);
    }
  }
  writeFileSync(PIN_FILE, JSON.stringify(pin));
  return { code: codeOf(Object.values(pin.digests)), pin: PIN_VARIABLE };
}

/** Returns the pin's code if that is what has been loaded. A command may have kept the pin from coming into force. */
function checkPin(size: number, launchedMs: number): Literal {
  const text = Buffer.alloc(size);
  readSync(PIN_FILE, text, 0, size, 0);
  const pin = JSON.parse(text.toString()) as Pin;
  const read = (globalThis as Record<symbol, DataFiles | undefined>)[Symbol.for(DATA)];
  const data = read?.end();
  for (const [parent, found] of Object.entries(read?.resolved ?? {})) {
    pin.resolved[parent] = { ...pin.resolved[parent], ...found };
  }
  const served = (globalThis as Record<symbol, Map<string, string> | undefined>)[Symbol.for(IN_FORCE)];
  if (served) forgetUnserved(served, launchedMs);
  const files = new Set([...loadedFiles(served), ...pin.late.filter((file) => served?.has(file) || isFile(file))]);
  const extra = [...files].filter((file) => !(file in pin.digests));
  const missing = Object.keys(pin.digests).filter((file) => !files.has(file));
  // A library that imports in the background may be further than it was in the first worker, or less far.
  if (!extra.length || !missing.length) {
    const wasThere = (file: string) => installed(file) && isFile(file) && statSync(file).ctimeMs <= pin.madeMs;
    for (const file of extra.filter(wasThere)) files.delete(file);
    for (const file of missing.filter(installed)) files.add(file);
  }
  const asPinned = (file: string) => served?.has(file) || missing.includes(file);
  const digests = [...files].map((file) => (asPinned(file) ? pin.digests[file]! : digestAsLoaded(file, launchedMs)));
  const code = codeOf(digests);
  const needsPin = pin.late.length > 0 || code.json !== codeOf(Object.values(pin.digests)).json;
  const needsData = !pin.data || Object.keys(pin.data.files).some((file) => !(file in pin.sources) || !installed(file));
  if (((needsPin && !served) || (needsData && !data)) && process.env._KEELHAUL_WORKER === "1") startAgain();
  if (data && !pin.data) saveData(pin, data, launchedMs);
  return code;
}

/** Leaves out what the program writes itself, and the listings of folders from which it has loaded nothing. */
function saveData(pin: Pin, data: Data, launchedMs: number): void {
  const kept = (file: string): boolean => (statSync(file, { throwIfNoEntry: false })?.ctimeMs ?? Infinity) <= launchedMs;
  const files = Object.fromEntries(Object.entries(data.files).filter(([file]) => kept(file)));
  const loaded = [...Object.keys(files), ...Object.keys(pin.sources)];
  const listings = Object.entries(data.listings).filter(
    ([folder]) => kept(folder) && loaded.some((file) => file.startsWith(`${folder}/`)),
  );
  const saved: Data = { ...data, files, listings: Object.fromEntries(listings) };
  const text = Buffer.from(JSON.stringify({ ...pin, data: saved }));
  for (let at = 0; at < text.length; ) at += writeSync(PIN_FILE, text, at, text.length - at, at); // it only grows
}

/** What a required ES module imports passes no hook. A text that is neither the pin's nor the disk's is a compiler's. */
function forgetUnserved(served: Map<string, string>, launchedMs: number): void {
  const modules = new Map<string, string>();
  const session = new Session();
  session.connect();
  session.on("Debugger.scriptParsed", ({ params: { url, isModule, scriptId } }) => {
    if (isModule && url.startsWith("file:///")) modules.set(scriptId, fileURLToPath(url));
  });
  session.post("Debugger.enable");
  for (const [scriptId, file] of modules) {
    if (!served.has(file) || !isFile(file)) continue;
    session.post("Debugger.getScriptSource", { scriptId }, (_, answer) => {
      const loaded = answer.scriptSource.trim();
      if (loaded === served.get(file)?.trim()) return;
      if (loaded === readFileSync(file, "utf8").trim() || !digestAsLoaded(file, launchedMs)) served.delete(file);
    });
  }
  session.disconnect();
}

/** Is for a command that has set NODE_OPTIONS anew. A child does the work, since Node.js 20 has no exec. */
function startAgain(): never {
  const NODE_OPTIONS = `${PIN_VARIABLE.value} ${process.env.NODE_OPTIONS ?? ""}`;
  const { status } = spawnSync(process.execPath, [...process.execArgv, ...process.argv.slice(1)], {
    env: { ...process.env, NODE_OPTIONS, _KEELHAUL_WORKER: "2" },
    stdio: Array.from({ length: PIN_FILE + 1 }, (_, descriptor) => descriptor),
  });
  process.exit(status ?? 1);
}

/** Is empty for a file that has been written since the launch: nobody knows what of it was loaded. */
function digestAsLoaded(file: string, launchedMs: number): string {
  const digest = digestOf(readFileSync(file));
  const { ctimeMs } = statSync(file);
  return launchedMs < ctimeMs && ctimeMs <= Date.now() + 1 ? "" : digest;
}

/** Node.js lists only what `require` has loaded. Its debugger knows the rest. */
function loadedFiles(served?: Map<string, string>): Set<string> {
  const names = Object.keys((Module as unknown as { _cache: object })._cache);
  const session = new Session();
  session.connect();
  session.on("Debugger.scriptParsed", ({ params: { url } }) => {
    names.push(url.startsWith("file:///") ? fileURLToPath(url) : url);
  });
  session.post("Debugger.enable");
  session.disconnect();
  return new Set(names.filter((name) => served?.has(name) || isFile(name)));
}

/** Finds the files that a source names in `import`, `import()` or `require()`, and runs nothing. */
function importedBy(file: string, source: string): Record<string, string> {
  const imports = source.matchAll(/\b(?:from|import|require)\s*\(?\s*["'](\.\.?\/[^"'\n]+)["']/g);
  return Object.fromEntries([...imports].map(([, name]) => [name!, resolve(name!, file)]).filter(([, found]) => found));
}

function resolve(name: string, from: string): string | undefined {
  try {
    return createRequire(from).resolve(name);
  } catch {
    return undefined; // it may stand in a comment
  }
}

const installed = (file: string): boolean => file.includes("/node_modules/");
const isFile = (name: string): boolean => isAbsolute(name) && !!statSync(name, { throwIfNoEntry: false })?.isFile();
const digestOf = (content: Buffer): string => createHash("sha256").update(content).digest("hex");

/** Leaves out the paths, which may differ from node to node. */
function codeOf(digests: string[]): Literal {
  return new Literal(String(createHash("sha256").update(digests.sort().join()).digest().readBigUInt64BE()));
}
