// Has Node.js load the code and the data that its node started with, whatever a deploy has done to the files since.
// It runs ahead of the program, and is text so that it survives a bundler. build.ts makes the pin, and checks it.

export const PIN_FILE = 7;

/** Under this name `globalThis` has the sources that are loaded in place of their files, by path. */
export const IN_FORCE = "keelhaul.pinned";

/** Under this one it has the {@link DataFiles}, if the pin is in force. */
export const DATA = "keelhaul.data";

/** What a program has read as it loaded, by path. The node's second worker records it. */
export interface Data {
  cwd: string;
  /** A stamp changes with its file's content, which is in base64. Files that there was no room for have a digest. */
  files: Record<string, { stamp: string; content?: string; digest?: string }>;
  listings: Record<string, string[]>;
  /** Of those files and folders, and of all that is listed. */
  statuses: Record<string, { mode: number; size: number; mtimeMs: number; ctimeMs: number }>;
}

export interface DataFiles {
  /** The files that `require` has found, by their parents and the names that it was given. */
  resolved: Record<string, Record<string, string>>;
  /** Ends the loading. What a provider reads later comes from the disk. */
  end(): Data;
}

/**
 * A function of the pin and of modules. It has `fs` read a copy of each file that has changed, and give its old status.
 * A file that changes after a worker has first touched it is the program's own, such as a cache, and is not pinned.
 */
const PIN_DATA = `(pin, fs, Module, path, { fileURLToPath }) => {
  const { existsSync, readFileSync, readdirSync, statSync } = fs;
  const cwd = process.cwd(), recording = !pin.data, data = pin.data ?? { cwd, files: {}, listings: {}, statuses: {} };
  const fromDisk = new Map(), touched = new Map();
  let loading = true, busy = false, room = 64 << 20;

  const giveUp = (file) => { // The program might catch an error, and go on.
    fs.writeSync(2, "keelhaul: " + file + " has changed since the node started, and is not pinned\\n");
    process.exit(1);
  };
  const stampOf = (file) => {
    try {
      const status = statSync(file, { bigint: true });
      return status.isFile() ? [status.ino, status.size, status.ctimeNs].join() : "";
    } catch {
      return "";
    }
  };
  const keyOf = (file, known) => // A deploy may have moved a link to the working folder.
    !(file in known) && (file + "/").startsWith(cwd + "/") ? data.cwd + file.slice(cwd.length) : file;

  const digestOf = (file) => {
    const hash = Module.createRequire("/")("node:crypto").createHash("sha256");
    const descriptor = fs.openSync(file), part = Buffer.alloc(1 << 20);
    for (let size; (size = fs.readSync(descriptor, part)); ) hash.update(part.subarray(0, size));
    fs.closeSync(descriptor);
    return hash.digest("hex");
  };
  const unpin = (file) => {
    const key = keyOf(file, data.files);
    delete data.files[key];
    delete data.statuses[key];
    fromDisk.delete(file);
  };
  const touch = (file) => {
    const stamp = stampOf(file);
    if (!touched.has(file)) touched.set(file, stamp);
    else if (touched.get(file) !== stamp) unpin(file);
    return stamp;
  };

  const recordStatus = (file) => {
    if (!existsSync(file)) return;
    const { mode, size, mtimeMs, ctimeMs } = statSync(file);
    data.statuses[file] = { mode, size, mtimeMs, ctimeMs };
  };
  const record = (file, stamp) => {
    recordStatus(file);
    const size = statSync(file).size, content = size <= room ? readFileSync(file) : undefined;
    room -= content?.length ?? 0;
    const source = pin.sources[file];
    if (source !== undefined) return { stamp: source === content?.toString() ? stamp : "changed" };
    return content ? { stamp, content: content.toString("base64") } : { stamp, digest: digestOf(file) };
  };
  const unnamedCopy = (content) => {
    const folder = fs.mkdtempSync(path.join(process.env.TMPDIR ?? "/tmp", "keelhaul-"));
    const copy = fs.openSync(folder + "/copy", "wx+"), bytes = Buffer.from(content);
    fs.unlinkSync(folder + "/copy");
    fs.rmdirSync(folder);
    for (let at = 0; at < bytes.length; ) at += fs.writeSync(copy, bytes, at, bytes.length - at, at);
    return copy;
  };
  const locate = (file) => { // It gives a descriptor, or nothing if the file on the disk will do.
    const key = keyOf(file, data.files), stamp = touch(file);
    if (recording && stamp) data.files[key] ??= record(file, stamp);
    const kept = data.files[key];
    if (recording || !kept) return;
    if (kept.stamp === stamp || (kept.digest && stamp && kept.digest === digestOf(file))) {
      return void fromDisk.set(file, stamp);
    }
    return unnamedCopy(pin.sources[key] ?? (kept.digest ? giveUp(key) : Buffer.from(kept.content, "base64")));
  };
  const oldStatus = (file) => {
    const key = keyOf(file, data.statuses);
    if (recording || !data.statuses[key]) return;
    const stamp = touch(file), listed = key in data.listings || path.dirname(key) in data.listings;
    const differs = key in data.files ? data.files[key].stamp !== stamp : listed && !existsSync(file);
    return differs ? data.statuses[key] : undefined;
  };
  const locateFolder = (folder, options) => {
    const key = keyOf(folder, data.listings);
    if (!recording) return data.listings[key] ?? (!existsSync(folder) && oldStatus(folder) && []); // nothing was loaded from it
    if (!existsSync(folder)) return;
    data.listings[key] = readdirSync(folder, { recursive: !!options?.recursive });
    for (const name of ["", ...data.listings[key]]) recordStatus(path.join(folder, name));
  };

  // It leaves the machine's own files alone, such as tokens, which expire.
  const pinned = (given, find, options) => {
    if (!loading || busy || !(typeof given === "string" || given?.protocol === "file:")) return;
    const file = path.resolve(typeof given === "string" ? given : fileURLToPath(given));
    busy = true;
    try {
      return /^[/](proc|sys|run|var[/]run)[/]/.test(file) ? undefined : find(file, options);
    } catch (error) {
      if (!recording) giveUp(file);
    } finally {
      busy = false;
    }
  };
  // Wraps a function in all its three forms. A plan has the answer, or another path and what to do afterwards, or nothing.
  const wrap = (name, planFor) => {
    const { [name + "Sync"]: atOnce, [name]: withCallback } = fs, { [name]: withPromise } = fs.promises;
    fs[name + "Sync"] = (file, ...rest) => {
      const plan = planFor(file, ...rest);
      try {
        return plan?.answer ? plan.answer() : atOnce(plan?.file ?? file, ...rest);
      } finally {
        plan?.after?.();
      }
    };
    fs[name] = (file, ...rest) => {
      const plan = typeof rest.at(-1) === "function" && planFor(file, ...rest.slice(0, -1));
      if (!plan) return withCallback(file, ...rest);
      const done = rest.pop();
      if (plan.answer) return process.nextTick(done, null, plan.answer());
      withCallback(plan.file, ...rest, (...results) => (plan.after(), done(...results)));
    };
    fs.promises[name] = async (file, ...rest) => {
      const plan = planFor(file, ...rest);
      if (!plan) return withPromise(file, ...rest);
      return plan.answer ? plan.answer() : withPromise(plan.file, ...rest).finally(plan.after);
    };
  };
  const planToOpen = (file, flag) => {
    const copy = pinned(file, flag === undefined || flag === "r" || flag === 0 ? locate : unpin);
    return copy && { file: "/dev/fd/" + copy, after: () => fs.closeSync(copy) };
  };
  wrap("open", planToOpen);
  wrap("readFile", (file, options) => planToOpen(file, options?.flag));
  for (const name of ["writeFile", "appendFile"]) wrap(name, (file) => pinned(file, unpin));
  for (const name of ["rename", "copyFile"]) wrap(name, (_, to) => pinned(to, unpin));

  const asStats = (status, options) => {
    const stats = statSync("/", options), { mtimeMs, ctimeMs } = status;
    for (const [name, value] of Object.entries(status)) stats[name] = options?.bigint ? BigInt(Math.floor(value)) : value;
    return Object.assign(stats, { mtime: new Date(mtimeMs), ctime: new Date(ctimeMs) });
  };
  const planToAsk = (answer) => (file, options) => {
    const status = pinned(file, oldStatus);
    return status && { answer: () => answer(status, options) };
  };
  wrap("stat", planToAsk(asStats));
  wrap("lstat", (file, options) => (!loading || existsSync(file) ? undefined : planToAsk(asStats)(file, options)));
  wrap("access", planToAsk(() => undefined));
  fs.existsSync = (file) => !!pinned(file, oldStatus) || existsSync(file);

  const entryOf = (file) => { // of what a deploy has deleted
    const { UV_DIRENT_DIR, UV_DIRENT_FILE } = fs.constants, status = pinned(file, oldStatus);
    const kind = status && asStats(status).isDirectory() ? UV_DIRENT_DIR : UV_DIRENT_FILE;
    return new fs.Dirent(path.basename(file), kind, path.dirname(file));
  };
  const asListed = (folder, options, names) => {
    const asAsked = (name) => (options?.encoding === "buffer" ? Buffer.from(name) : name);
    if (!options?.withFileTypes) return names.map(asAsked);
    const start = typeof folder === "string" ? folder : fileURLToPath(folder);
    const folderOf = (entry) => entry.parentPath ?? entry.path ?? start;
    const nameOf = (entry) => path.relative(start, path.join(folderOf(entry), String(entry.name)));
    const found = existsSync(folder) ? readdirSync(folder, options) : [];
    const entries = new Map(found.map((entry) => [nameOf(entry), entry]));
    return names.map((name) => entries.get(name) ?? entryOf(path.join(start, name)));
  };
  wrap("readdir", (folder, options) => {
    const names = pinned(folder, locateFolder, options);
    return names && { answer: () => asListed(folder, options, names) };
  });
  Module.syncBuiltinESMExports();

  return {
    resolved: {},
    end() {
      loading = false;
      for (const [file, stamp] of fromDisk) if (stampOf(file) !== stamp) giveUp(file); // perhaps while it was being read
      const { files, listings, statuses } = data;
      data.files = data.listings = data.statuses = {};
      return { cwd, files, listings, statuses };
    },
    fromDisk(read) {
      busy = true;
      try {
        return read();
      } finally {
        busy = false;
      }
    },
  };
}`;

const HOOKS = `
let main, sources;
export const initialize = (data) => ({ main, sources } = data);

export function resolve(specifier, context, next) {
  const url = context.parentURL ? specifier.startsWith(".") && new URL(specifier, context.parentURL).href : main;
  return sources.has(url) ? { url, shortCircuit: true } : next(specifier, context);
}

export async function load(url, context, next) {
  if (!sources.has(url)) return next(url, context);
  const loaded = await next(url, { ...context, source: sources.get(url) });
  return loaded.format === "commonjs" ? { format: loaded.format } : loaded;
}`;

/** A function of the pin, and of the modules that it needs. */
export const PRELOAD = `(pin, fs, Module, path, url) => {
  process.env.NODE_OPTIONS = process.env.NODE_OPTIONS.replace(/--import=data:\\S*keelhaul\\S* ?/, "");
  if (!process.env.NODE_OPTIONS) delete process.env.NODE_OPTIONS;
  // It may be some other program of the same line.
  if (process.argv.map((word) => path.basename(word)).join() !== pin.command) return;

  const data = (globalThis[Symbol.for("${DATA}")] = (${PIN_DATA})(pin, fs, Module, path, url));
  const onDisk = (file) => data.fromDisk(() => fs.readFileSync(file, "utf8"));
  const sources = new Map(Object.entries(pin.sources).filter(([file]) => !Module._cache[file]));
  if (!pin.data) { // The second worker notes what each \`require\` finds, in libraries too.
    const { _resolveFilename } = Module;
    Module._resolveFilename = function (request, parent, isMain, options) {
      const file = _resolveFilename.call(this, request, parent, isMain, options);
      if (parent?.filename && !options?.paths) (data.resolved[parent.filename] ??= {})[request] = file;
      return file;
    };
  }
  const unchanged = () => {
    try {
      const main = fs.realpathSync(Module._resolveFilename(process.argv[1], null, true));
      return main === pin.main && [...sources].every(([file, text]) => onDisk(file) === text);
    } catch {
      return false;
    }
  };
  // Hooks cost a thread. If a file changes while a worker loads without them, its check sees that.
  if (!pin.main || !Module.register || (!pin.late.length && unchanged())) return;

  const { _resolveFilename, _extensions: { ".js": loadScript, ".json": loadJson } } = Module;
  const { _compile } = Module.prototype;
  Module._resolveFilename = function (request, parent, ...rest) {
    const file = (!rest[1]?.paths && pin.resolved[parent?.filename]?.[request]) || request;
    if (sources.has(file)) return file;
    try {
      return _resolveFilename.call(this, request, parent, ...rest);
    } catch (error) { // A deploy may have deleted it.
      const stem = request.startsWith(".") && parent?.path ? path.resolve(parent.path, request) : request;
      const ends = /(^|[/])[.]{0,2}$/.test(request) ? ["/index.js"] : ["", ".js", ".json", "/index.js"];
      const found = ends.map((end) => stem + end).find((file) => sources.has(file));
      if (found) return found;
      throw error;
    }
  };
  Module._extensions[".js"] = (module, file) =>
    sources.has(file) && !data.fromDisk(() => fs.existsSync(file)) ? module._compile("", file) : loadScript(module, file);
  Module._extensions[".json"] = (module, file) =>
    sources.has(file) ? (module.exports = JSON.parse(sources.get(file).trim())) : loadJson(module, file);
  Module.prototype._compile = function (text, file, ...rest) {
    // A compiler's hook has read the disk, so the worker's check must do that too.
    const differs = (other) => text.trim() !== other.trim();
    const compiled = sources.has(file) && text && differs(sources.get(file)) && differs(onDisk(file));
    if (compiled) sources.delete(file);
    return _compile.call(this, sources.get(file) ?? text, file, ...rest);
  };

  const byUrl = new Map([...sources].map(([file, text]) => [url.pathToFileURL(file).href, text]));
  const hooks = "data:text/javascript," + encodeURIComponent(${JSON.stringify(HOOKS)});
  Module.register(hooks, { data: { main: url.pathToFileURL(pin.main).href, sources: byUrl } });
  globalThis[Symbol.for("${IN_FORCE}")] = sources;
}`;

/** Each thread that the program starts runs this too. */
const START = `// keelhaul
import fs from "node:fs"; import Module from "node:module"; import path from "node:path"; import url from "node:url";
import { isMainThread } from "node:worker_threads";
if (isMainThread) {
  const text = Buffer.alloc(fs.fstatSync(${PIN_FILE}).size);
  fs.readSync(${PIN_FILE}, text, 0, text.length, 0);
  const pin = JSON.parse(text);
  (0, eval)(pin.preload)(pin, fs, Module, path, url);
}`;

/** What the node puts into each later worker's environment. */
export const PIN_VARIABLE = {
  variable: "NODE_OPTIONS",
  value: `--import=data:text/javascript,${encodeURIComponent(START)}`,
  separator: " ",
};
