// Has Node.js load the code that its node started with, whatever a deploy has done to the files since.
// It runs ahead of the program, and is text so that it survives a bundler. build.ts makes the pin, and checks it.

export const PIN_FILE = 7;

/** Under this name `globalThis` has the sources that are loaded in place of their files, by path. */
export const IN_FORCE = "keelhaul.pinned";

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
export const PRELOAD = `(pin, fs, Module, path, { pathToFileURL }) => {
  process.env.NODE_OPTIONS = process.env.NODE_OPTIONS.replace(/--import=data:\\S*keelhaul\\S* ?/, "");
  if (!process.env.NODE_OPTIONS) delete process.env.NODE_OPTIONS;
  // It may be some other program of the same line.
  if (process.argv.map((word) => path.basename(word)).join() !== pin.command) return;

  const sources = new Map(Object.entries(pin.sources).filter(([file]) => !Module._cache[file]));
  const unchanged = () => {
    try {
      const main = fs.realpathSync(Module._resolveFilename(process.argv[1], null, true));
      return main === pin.main && [...sources].every(([file, text]) => fs.readFileSync(file, "utf8") === text);
    } catch {
      return false;
    }
  };
  // Hooks cost a thread. If a file changes while a worker loads without them, its check sees that.
  if (!pin.main || !Module.register || (!pin.late.length && unchanged())) return;

  const { _resolveFilename, _extensions: { ".js": loadScript, ".json": loadJson } } = Module;
  const { _compile } = Module.prototype;
  Module._resolveFilename = function (request, parent, ...rest) {
    const stem = request.startsWith(".") && parent?.path ? path.resolve(parent.path, request) : request;
    const file = ["", ".js", ".json", "/index.js"].map((end) => stem + end).find((file) => sources.has(file));
    return file ?? _resolveFilename.call(this, request, parent, ...rest);
  };
  Module._extensions[".js"] = (module, file) =>
    sources.has(file) && !fs.existsSync(file) ? module._compile("", file) : loadScript(module, file);
  Module._extensions[".json"] = (module, file) =>
    sources.has(file) ? (module.exports = JSON.parse(sources.get(file).trim())) : loadJson(module, file);
  Module.prototype._compile = function (text, file, ...rest) {
    // A compiler's hook has read the disk, so the worker's check must do that too.
    const compiled = sources.has(file) && text && text.trim() !== fs.readFileSync(file, "utf8").trim();
    if (compiled) sources.delete(file);
    return _compile.call(this, sources.get(file) ?? text, file, ...rest);
  };

  const byUrl = new Map([...sources].map(([file, text]) => [pathToFileURL(file).href, text]));
  const hooks = "data:text/javascript," + encodeURIComponent(${JSON.stringify(HOOKS)});
  Module.register(hooks, { data: { main: pathToFileURL(pin.main).href, sources: byUrl } });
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
