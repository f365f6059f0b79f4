package workers_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// program is in three files, each with a price. Its actor adds up the first two, and its provider all three.
// The last is imported only by the provider, as it runs.
type program struct {
	name, command string
	files         [3]string
	texts         [3]string
}

const pythonApp = `
from keelhaul import actors as kh
from pydantic import BaseModel
import rates

class Fee(BaseModel):
    cents: int = 0

shop, bank = kh.Actor("shop", Fee), kh.Service("bank", Fee, Fee)

@bank.provide()
def debit(key: str, fee: Fee) -> Fee:
    from extras import late
    return Fee(cents=fee.cents + PRICE + rates.CENTS + late.CENTS)

@shop.on_answer("paid")
def paid(t: kh.Turn[Fee], m: Fee, answer: kh.Answer[Fee]) -> None:
    t.state.cents = answer.reply.cents

@shop.on("buy")
def buy(t: kh.Turn[Fee], m: Fee) -> None:
    t.call(bank, Fee(cents=PRICE + rates.CENTS), then=paid(m))

if __name__ == "__main__":
    kh.serve(shop, bank)
`

const nodeApp = `
const Fee = z.object({ cents: z.int().default(0) });
const [shop, bank] = [kh.actor("shop", Fee), kh.service("bank", Fee, Fee)];
bank.provide(async (_, fee) => ({ cents: fee.cents + PRICE + rates.cents + (await late()).cents }));
const paid = shop.onAnswer("paid", { body: Fee, answer: Fee }, (t, _, answer) => void (t.state = answer.reply));
shop.on("buy", { body: Fee }, (t, m) => t.call(bank, { cents: PRICE + rates.cents }, { then: paid(m) }));
kh.serve(shop, bank);
`

var programs = []program{
	{"a script", "python3 app.py", pythonFiles, pythonTexts},
	{"a module", "python3 -m app", pythonFiles, pythonTexts},
	{"ES modules", "node app.mjs", [3]string{"app.mjs", "rates.mjs", "extras/late.mjs"}, [3]string{
		`import * as kh from "keelhaul/actors"; import { z } from "zod"; import * as rates from "./rates.mjs";
		const late = () => import("./extras/late.mjs");` + nodeApp,
		"export const cents = PRICE;", "export const cents = PRICE;",
	}},
	{"CommonJS", "node app.cjs", [3]string{"app.cjs", "rates.json", "extras/late.cjs"}, [3]string{
		`const rates = require("./rates.json"), late = () => require("./extras/late.cjs");
		Promise.all([import("keelhaul/actors"), import("zod")]).then(([kh, { z }]) => {` + nodeApp + "});",
		`{"cents": PRICE}`, "exports.cents = PRICE;",
	}},
}

var (
	pythonFiles = [3]string{"app.py", "rates.py", "extras/late.py"}
	pythonTexts = [3]string{pythonApp, "CENTS = PRICE", "CENTS = PRICE"}
)

// install gives a folder from which the library can be imported, and what the command needs for that.
func (p program) install(t *testing.T) (dir string, env []string) {
	dir = t.TempDir()
	if strings.HasPrefix(p.command, "python") {
		_, env = clustertest.PythonActors(t)
		return dir, env
	}
	library, env := clustertest.TypeScriptActors(t)
	modules := filepath.Join(dir, "node_modules")
	must.Do(t, os.Mkdir(modules, 0o700))
	must.Do(t, os.Symlink(library, filepath.Join(modules, "keelhaul")))
	must.Do(t, os.Symlink(filepath.Join(library, "node_modules/zod"), filepath.Join(modules, "zod")))
	return dir, env
}

// write takes each file's price, which is 1 if it is empty.
func (p program) write(t *testing.T, dir string, prices [3]string) {
	must.Do(t, os.MkdirAll(filepath.Join(dir, "extras"), 0o700))
	for i, name := range p.files {
		text := strings.ReplaceAll(p.texts[i], "PRICE", cmp.Or(prices[i], "1"))
		must.Do(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
}

func TestABuildsNameCoversAllItsCodeAndNoPath(t *testing.T) {
	t.Parallel()
	for _, p := range programs {
		dir, env := p.install(t)
		buildOf := func(folder string, prices [3]string) uint64 {
			folder = filepath.Join(dir, folder)
			p.write(t, folder, prices)
			line := fmt.Sprintf("cd '%s' && env '%s' %s", folder, strings.Join(env, "' '"), p.command)
			pinned := must.Get(worker.Pin(t.Context(), line))
			defer pinned.Close()
			return pinned.Hello.Build()
		}
		first := buildOf("first", [3]string{})
		if buildOf("elsewhere", [3]string{}) != first {
			t.Errorf("%s: its folder changes its build", p.name)
		}
		for i, name := range p.files {
			var prices [3]string
			prices[i] = "10"
			if buildOf(fmt.Sprint(i), prices) == first {
				t.Errorf("%s: a change of %s leaves its build as it was", p.name, name)
			}
		}
	}
}

// replaceWorkers kills all that a node has.
func (m mixed) replaceWorkers() {
	m.Nodes[0].Pause() // so that it starts none meanwhile
	defer m.Nodes[0].Resume()
	for _, pid := range offspringOf(m.Nodes[0].PID()) {
		_ = syscall.Kill(pid, syscall.SIGKILL) // it may have ended with its parent
		awaitEnd(m.t, fmt.Sprint(pid))
	}
}

func (m mixed) buy(key string) (cents string) {
	m.await("/v1/actors/shop/"+key+"/buy", "1", "{}", `"position":1`)
	return m.await("/v1/actors/shop/"+key, "", "", `"cents":([1-9]\d*)`)
}

func TestANodeRunsItsOwnReleaseUntilItRestarts(t *testing.T) {
	for _, p := range programs {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			dir, env := p.install(t)
			first, current, dear := filepath.Join(dir, "first"), filepath.Join(dir, "current"), [3]string{"10", "10", "10"}
			p.write(t, first, [3]string{})
			must.Do(t, os.Symlink(first, current))
			m := startNode(t, fmt.Sprintf("cd '%s' && %s", current, p.command), env)
			for _, deploy := range []struct {
				name string
				do   func()
			}{
				{"replaced", func() { p.write(t, first, dear) }},
				{"half-written", func() { p.write(t, first, [3]string{"(", "(", "("}) }},
				{"deleted", func() {
					must.Do(t, os.Remove(filepath.Join(first, p.files[1])))
					must.Do(t, os.Remove(filepath.Join(first, p.files[2])))
				}},
				{"relinked", func() {
					p.write(t, filepath.Join(dir, "second"), dear)
					must.Do(t, os.Remove(current))
					must.Do(t, os.Symlink("second", current))
				}},
			} {
				deploy.do()
				m.replaceWorkers()
				if cents := m.buy(deploy.name); cents != "5" {
					t.Fatalf("with its files %s, it charged %q cents, and its release charges 5", deploy.name, cents)
				}
			}
			m.Nodes[0].Kill()
			must.Do(t, m.Nodes[0].Start())
			if cents := m.buy("restarted"); cents != "50" {
				t.Errorf("after its restart it charged %q cents, and the new release charges 50", cents)
			}
		})
	}
}

func TestWhatAProgramDoesAsItLoadsKeepsItsRelease(t *testing.T) {
	inPython := func(name, before, rates string) program {
		p := programs[0]
		p.name, p.texts[0] = name, before+strings.Replace(pythonApp, "import rates", rates, 1)
		return p
	}
	const byPath = `
import importlib.util
spec = importlib.util.spec_from_file_location("rates", "rates.py")
rates = importlib.util.module_from_spec(spec)
spec.loader.exec_module(rates)`
	stack, thread := programs[0], programs[2]
	stack.name = "reads its stack"
	stack.texts[0] = strings.Replace(pythonApp, "    t.call(", "    import inspect; inspect.stack()\n    t.call(", 1)
	thread.name = "starts a thread"
	thread.texts[0] = `import { Worker } from "node:worker_threads"; import { once } from "node:events";
		await once(new Worker(new URL("./rates.mjs", import.meta.url)), "exit");` + thread.texts[0]
	required := programs[3]
	required.name, required.files[1], required.files[2] = "required ES modules", "rates.mjs", "prices.mjs"
	required.texts = [3]string{
		strings.NewReplacer("rates.json", "prices.mjs", "extras/late.cjs", "prices.mjs").Replace(required.texts[0]),
		"export const cents = PRICE;", `export { cents } from "./rates.mjs";`,
	}
	for _, p := range []program{
		stack, thread, required,
		inPython("loads by path", "", byPath),
		inPython("loads by path ahead of the library", byPath, ""),
		inPython("runs a path", "", `import runpy, types; rates = types.SimpleNamespace(**runpy.run_path("rates.py"))`),
		inPython("lists its modules", "", `import pkgutil, rates
for found in pkgutil.iter_modules(["extras"]): __import__("extras." + found.name)`),
		inPython("generates a module", "", `import os, rates, sys, tempfile
sys.path.append(tempfile.mkdtemp(dir=os.getcwd()))
name = os.path.basename(sys.path[-1]) + "_rules"
with open(f"{sys.path[-1]}/{name}.py", "w") as file: file.write(f"NAME = {name!r}")
__import__(name)`),
		inPython("may run as another user", "", `import os, rates
assert os.fstat(7).st_size == 0 or os.fstat(7).st_mode & 0o004`),
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			dir, env := p.install(t)
			p.write(t, dir, [3]string{})
			m := startNode(t, fmt.Sprintf("cd '%s' && %s", dir, p.command), env)
			p.write(t, dir, [3]string{"10", "10", "10"})
			must.Do(t, os.WriteFile(filepath.Join(dir, "extras/added.py"), nil, 0o600))
			m.replaceWorkers()
			if cents := m.buy("replaced"); cents != "5" {
				t.Errorf("it charged %q cents, and its release charges 5", cents)
			}
		})
	}
}

func TestWhatAProgramReadsAsItLoadsIsOfItsRelease(t *testing.T) {
	// Its second file is replaced, and then deleted. Beside the last, the next release has one more.
	variant := func(p program, name, from, to, file, text string) program {
		p.name, p.texts[0], p.files[1], p.texts[1] = name, strings.Replace(p.texts[0], from, to, 1), file, text
		return p
	}
	inPython := func(name, cents string) program {
		p := variant(programs[0], name, "import rates", "", "extras/rates.txt", "PRICE")
		p.texts[0] = "import glob, os, pathlib, pkgutil, runpy, types\nrates = types.SimpleNamespace(CENTS=" + cents + ")" + p.texts[0]
		return p
	}
	inNode := func(name, cents string) program {
		return variant(programs[2], name, `import * as rates from "./rates.mjs";`, `import fs, { readFileSync } from "node:fs";
			import { readFile, readdir } from "node:fs/promises"; import vm from "node:vm"; import { text } from "node:stream/consumers";
			const rates = { cents: Number(`+cents+") };", "extras/rates.txt", "PRICE")
	}
	plugins := variant(programs[0], "Python, plugins", "import rates", `import pathlib, runpy, types
rates = types.SimpleNamespace(CENTS=sum(runpy.run_path(str(p))["CENTS"] for p in pathlib.Path("extras").glob("*r*.py")))`, "extras/rates.py", "CENTS = PRICE")
	early := inPython("Python, runpy ahead of the library", `runpy.run_path("extras/rates.py")["CENTS"]`)
	early.files[1], early.texts[1] = plugins.files[1], plugins.texts[1]
	withVariable := inNode("Node.js, with the variable set", `readFileSync("extras/rates.txt")`)
	withVariable.command = "NODE_OPTIONS= " + withVariable.command
	for _, p := range []program{
		inPython("Python, open", `int(open("extras/rates.txt").read())`),
		inPython("Python, pathlib", `int(pathlib.Path(__file__).with_name("extras").joinpath("rates.txt").read_text())`),
		inPython("Python, glob", `sum(int(open(name).read()) for name in glob.glob("extras/*.txt"))`),
		inPython("Python, listdir", `sum(int(open("extras/" + name).read()) for name in os.listdir("extras") if "txt" in name)`),
		inPython("Python, loader", `int(__loader__.get_data("extras/rates.txt"))`),
		plugins, early,
		inNode("Node.js, at once", `readFileSync(new URL("extras/rates.txt", import.meta.url))`),
		inNode("Node.js, promise", `await readFile("extras/rates.txt", "utf8")`),
		inNode("Node.js, stream", `await text(fs.createReadStream("extras/rates.txt"))`),
		inNode("Node.js, folder", `(await readdir("extras")).filter((f) => f.endsWith("txt")).map((f) => readFileSync("extras/" + f)).join("")`),
		inNode("Node.js, vm", `vm.runInThisContext(readFileSync("extras/rates.txt", "utf8"), { filename: process.cwd() + "/extras/rates.txt" })`),
		withVariable,
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			dir, env := p.install(t)
			p.write(t, dir, [3]string{})
			m := startNode(t, fmt.Sprintf("cd '%s' && %s", dir, p.command), env)
			p.write(t, dir, [3]string{1: "10"})
			must.Do(t, os.WriteFile(filepath.Join(dir, "extras/more.txt"), []byte("7"), 0o600))
			must.Do(t, os.WriteFile(filepath.Join(dir, "extras/more.py"), []byte("CENTS = 7"), 0o600))
			for _, deploy := range []string{"replaced", "deleted"} {
				m.replaceWorkers()
				if cents := m.buy(deploy); cents != "5" {
					t.Fatalf("with its file %s, it charged %q cents, and its release charges 5", deploy, cents)
				} else if p == withVariable { // which must load as far as serve without the pin
					break
				}
				must.Do(t, os.RemoveAll(filepath.Join(dir, p.files[1])))
			}
		})
	}
}

func TestThePinOfDataLeavesASoundProgramWorking(t *testing.T) {
	// Each expression gives 1 in every worker. The script runs after the node's start.
	for name, c := range map[string]struct{ python, node, script string }{
		"a renamed file": {
			`sum(int(p.read_text()) for p in Path("extras").iterdir() if p.is_file() and p.suffix == ".txt")`,
			`fs.readdirSync("extras").map((f) => "extras/" + f).filter((f) => fs.existsSync(f) && fs.statSync(f).isFile() && f.endsWith("txt")).map(read)[0]`,
			"mv extras/rates.txt extras/new.txt",
		},
		"a shortened file": {
			`os.path.getsize("cache") - read("cache") // 22`, `fs.statSync("cache").size - read("cache") / 22`, "printf 3 >cache",
		},
		"deleted bystanders": {
			`sum(int(p.read_text()) for p in Path("extras").rglob("*.txt"))`,
			`fs.readdirSync("extras", { withFileTypes: true }).map((e) => e.isDirectory() ? !fs.readdirSync("extras/" + e.name) : e.name === "rates.txt" && read("extras/rates.txt")).reduce((a, b) => a + b)`,
			"rm -r extras/other extras/README",
		},
		"a large file that is copied again": {
			`len(open("large", "rb").read(1))`, `fs.readSync(fs.openSync("large"), Buffer.alloc(1))`,
			"rm large && truncate -s 65M large",
		},
		"its own write": {
			`(os.path.exists("stale") and Path("cache").write_text("1"), 1 if read("cache") == 1 or not os.path.exists("stale") else 0)[1]`,
			`(fs.existsSync("stale") && fs.writeFileSync("cache", "1"), read("cache") === 1 || !fs.existsSync("stale"))`,
			"touch stale",
		},
		"an old file that a child fetches again": {
			`(os.stat("cache").st_size == 2 and os.path.exists("stale") and os.system("printf 1 >c$$ && mv c$$ cache"), int(read("cache") == 1 or not os.path.exists("stale")))[1]`,
			`(fs.statSync("cache").size === 2 && fs.existsSync("stale") && execSync("printf 1 >c$$ && mv c$$ cache"), read("cache") === 1 || !fs.existsSync("stale"))`,
			"touch stale && printf 333 >cache",
		},
	} {
		python, node := programs[0], programs[2]
		python.texts[0] = "import os, types\nfrom pathlib import Path\nread = lambda name: int(Path(name).read_text() or 1)\n" +
			strings.Replace(pythonApp, "import rates", "rates = types.SimpleNamespace(CENTS="+c.python+")", 1)
		node.texts[0] = strings.Replace(node.texts[0], `import * as rates from "./rates.mjs";`, `import fs from "node:fs";
			import { execSync } from "node:child_process"; const read = (name) => Number(fs.readFileSync(name, "utf8") || 1);
			const rates = { cents: Number(`+c.node+") };", 1)
		for _, p := range []program{python, node} {
			t.Run(name+", "+p.name, func(t *testing.T) {
				t.Parallel()
				dir, env := p.install(t)
				run := func(script string) { must.Do(t, exec.Command("sh", "-c", "cd '"+dir+"' && "+script).Run()) }
				p.write(t, dir, [3]string{})
				run("mkdir extras/other && touch extras/README && echo 1 >extras/rates.txt && printf 22 >cache && truncate -s 65M large")
				m := startNode(t, fmt.Sprintf("cd '%s' && %s", dir, p.command), env)
				run(c.script)
				m.replaceWorkers()
				if cents := m.buy("replaced"); cents != "5" {
					t.Errorf("it charged %q cents, and its release charges 5", cents)
				}
			})
		}
	}
}

func TestAWorkerThatFailsLeavesNoCopy(t *testing.T) {
	t.Parallel()
	p, temporary := programs[2], t.TempDir()
	p.texts[0] = `import fs from "node:fs"; fs.readFileSync("data");
		if (fs.existsSync("fail")) { fs.rmSync("fail", { force: true }); process.exit(1); }` + p.texts[0]
	dir, env := p.install(t)
	p.write(t, dir, [3]string{})
	must.Do(t, os.WriteFile(filepath.Join(dir, "data"), []byte("old"), 0o600))
	m := startNode(t, fmt.Sprintf("cd '%s' && TMPDIR='%s' %s", dir, temporary, p.command), env)
	must.Do(t, os.WriteFile(filepath.Join(dir, "data"), []byte("newer"), 0o600))
	must.Do(t, os.WriteFile(filepath.Join(dir, "fail"), nil, 0o600))
	m.replaceWorkers()
	m.buy("replaced")
	for _, name := range must.Get(filepath.Glob(temporary + "/*/*")) {
		if status, err := os.Stat(name); err == nil && status.Size() > 0 { // a worker that is loading may have an empty one
			t.Errorf("%s is left", name)
		}
	}
}

func TestDataBesideTheScriptsFolderIsOfItsRelease(t *testing.T) {
	t.Parallel()
	p := programs[0]
	p.texts[0] = strings.Replace(pythonApp, "import rates", `import pathlib, types
rates = types.SimpleNamespace(CENTS=int((pathlib.Path(__file__).resolve().parent.parent / "rate").read_text()))`, 1)
	dir, env := p.install(t)
	for _, rate := range []string{"1", "10"} {
		p.write(t, filepath.Join(dir, rate, "src"), [3]string{})
		must.Do(t, os.WriteFile(filepath.Join(dir, rate, "rate"), []byte(rate), 0o600))
	}
	current := filepath.Join(dir, "current")
	must.Do(t, os.Symlink("1", current))
	m := startNode(t, fmt.Sprintf("python3 '%s/src/app.py'", current), env)
	must.Do(t, os.Remove(current))
	must.Do(t, os.Symlink("10", current))
	m.replaceWorkers()
	if cents := m.buy("moved"); cents != "5" {
		t.Errorf("it charged %q cents, and its release charges 5", cents)
	}
}

func TestASourceThatOnlyTheNextReleaseHasRunsInNoWorker(t *testing.T) {
	byPath, installed, inNode := programs[0], programs[0], programs[3]
	byPath.texts[0] = `import os, runpy
if os.path.exists("added.py"): runpy.run_path("added.py")` + pythonApp
	installed.texts[0] = `import contextlib, sys
sys.path.append("site-packages")
with contextlib.suppress(ImportError): import added` + pythonApp
	inNode.texts[0] = `try { require("added"); } catch {}` + inNode.texts[0]
	for added, p := range map[string]program{"added.py": byPath, "site-packages/added.py": installed, "node_modules/added.js": inNode} {
		t.Run(added, func(t *testing.T) {
			t.Parallel()
			dir, env := p.install(t)
			p.write(t, dir, [3]string{})
			m := startNode(t, fmt.Sprintf("cd '%s' && %s", dir, p.command), env)
			must.Do(t, os.MkdirAll(filepath.Join(dir, "site-packages"), 0o700))
			must.Do(t, os.WriteFile(filepath.Join(dir, added), nil, 0o600))
			m.replaceWorkers()
			m.await("/readyz", "", "", "code has changed")
		})
	}
}

func TestThePinFindsWhatAnImportNames(t *testing.T) {
	nested, folder := programs[0], programs[3]
	nested.files[2], nested.texts[0] = "extras/eu/late.py", strings.Replace(pythonApp, "from extras", "from extras.eu", 1)
	folder.files[1], folder.texts[1] = "node_modules/tariff/rates/index.js", `exports.cents = PRICE + require("../rates.json").cents - 100;`
	folder.texts[0] = strings.Replace(folder.texts[0], "./rates.json", "tariff", 1)
	packaged := programs[3]
	packaged.name, packaged.command = "installed as a package", "node node_modules/shop/app.cjs"
	for i, file := range packaged.files {
		packaged.files[i] = "node_modules/shop/" + file
	}
	for _, p := range []program{nested, folder, packaged} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			dir, env := p.install(t)
			for _, folder := range []string{"extras/eu", "node_modules/tariff/rates", "node_modules/shop/extras"} {
				must.Do(t, os.MkdirAll(filepath.Join(dir, folder), 0o700))
			}
			must.Do(t, os.WriteFile(filepath.Join(dir, "node_modules/tariff/index.js"), []byte(`module.exports = require("./rates/");`), 0o600))
			must.Do(t, os.WriteFile(filepath.Join(dir, "node_modules/tariff/rates.json"), []byte(`{"cents": 100}`), 0o600))
			p.write(t, dir, [3]string{})
			m := startNode(t, fmt.Sprintf("cd '%s' && %s", dir, p.command), env)
			p.write(t, dir, [3]string{2: "10"})
			if cents := m.buy("replaced"); cents != "5" {
				t.Errorf("it charged %q cents, and its release charges 5", cents)
			}
		})
	}
}

func TestALibraryKeepsThePackageThatItsNodeStartedWith(t *testing.T) {
	t.Parallel()
	p := programs[3]
	p.files[1], p.texts[1] = "node_modules/unit.js", "exports.cents = PRICE;"
	p.texts[0] = strings.Replace(p.texts[0], "./rates.json", "tariff", 1)
	dir, env := p.install(t)
	p.write(t, dir, [3]string{})
	library := filepath.Join(dir, "node_modules/tariff")
	must.Do(t, os.MkdirAll(filepath.Join(library, "node_modules"), 0o700))
	must.Do(t, os.WriteFile(filepath.Join(library, "index.js"), []byte(`module.exports = require("unit");`), 0o600))
	m := startNode(t, fmt.Sprintf("cd '%s' && %s", dir, p.command), env)
	must.Do(t, os.WriteFile(filepath.Join(library, "node_modules/unit.js"), []byte("exports.cents = 10;"), 0o600))
	m.replaceWorkers()
	if cents := m.buy("nested"); cents != "5" {
		t.Errorf("it charged %q cents, and its release charges 5", cents)
	}
}

func TestAPathThatIsResolvedThroughAMovedLinkKeepsItsRelease(t *testing.T) {
	t.Parallel()
	p := programs[0]
	p.texts[0] = strings.Replace(pythonApp, "import rates", `import importlib.util, pathlib
spec = importlib.util.spec_from_file_location("rates", pathlib.Path(__file__).resolve().with_name("rates.py"))
rates = importlib.util.module_from_spec(spec)
spec.loader.exec_module(rates)`, 1)
	dir, env := p.install(t)
	current := filepath.Join(dir, "current")
	p.write(t, filepath.Join(dir, "first"), [3]string{})
	p.write(t, filepath.Join(dir, "second"), [3]string{"10", "10", "10"})
	must.Do(t, os.Symlink("first", current))
	m := startNode(t, fmt.Sprintf("python3 '%s/app.py'", current), env)
	must.Do(t, os.Remove(current))
	must.Do(t, os.Symlink("second", current))
	m.replaceWorkers()
	if cents := m.buy("relinked"); cents != "5" {
		t.Errorf("it charged %q cents, and its release charges 5", cents)
	}
}

func TestACommandThatSetsThePinsVariableStillRunsItsOwnRelease(t *testing.T) {
	for _, p := range programs[1:3] {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			dir, env := p.install(t)
			p.write(t, dir, [3]string{})
			m := startNode(t, fmt.Sprintf("cd '%s' && env NODE_OPTIONS= '%s' %s", dir, strings.Join(env, "' '"), p.command), nil)
			p.write(t, dir, [3]string{"10", "10", "10"})
			m.replaceWorkers()
			if cents := m.buy("replaced"); cents != "5" {
				t.Errorf("it charged %q cents", cents)
			}
		})
	}
}

func TestCodeThatCannotBePinnedRunsInNoOtherRelease(t *testing.T) {
	ownLoader, preloaded := programs[0], programs[3]
	ownLoader.texts[0] = `
import importlib.machinery, importlib.util, sys
class Own(importlib.machinery.SourceFileLoader): pass
spec = importlib.util.spec_from_loader("rates", Own("rates", "rates.py"))
sys.modules["rates"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(sys.modules["rates"])` + pythonApp
	preloaded.command = "node --require ./rates.json app.cjs"
	for _, p := range []program{ownLoader, preloaded} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			dir, env := p.install(t)
			p.write(t, dir, [3]string{})
			m := startNode(t, fmt.Sprintf("cd '%s' && %s", dir, p.command), env)
			p.write(t, dir, [3]string{1: "10"})
			m.replaceWorkers()
			m.await("/readyz", "", "", "code has changed")
			p.write(t, dir, [3]string{})
			if cents := m.buy("mended"); cents != "5" {
				t.Errorf("it charged %q cents", cents)
			}
		})
	}
}

func TestGosWorkersHaveTheSettingsThatTheirNodeStartedWith(t *testing.T) {
	t.Parallel()
	m, file := mixed{t: t}, filepath.Join(t.TempDir(), "node.yaml")
	must.Do(t, os.WriteFile(file, []byte("vat-percent: 7"), 0o600))
	m.Cluster = clustertest.Start(t, cluster.Config{
		Program: clustertest.Build(t, "test/workers/taxed"), Nodes: 1, Args: []string{"--config", file, "--always-in-workers"},
	})
	for i, next := range []string{"vat-percent: 19", "a-later-setting: 1"} {
		must.Do(t, os.WriteFile(file, []byte(next), 0o600))
		m.replaceWorkers()
		path := fmt.Sprint("/v1/actors/invoice/", i)
		m.await(path+"/issue", "1", `{"Cents": 100}`, `"position":1`)
		if cents := m.await(path, "", "", `"Cents":(\d+)`); cents != "107" {
			t.Errorf("with %q in the file, it has saved %s", next, cents)
		}
	}
}
