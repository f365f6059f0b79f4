package workers_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// compileTypeScript builds a copy of the library and its tests, with Parcelwise among those. It returns the folder of
// their programs, and the variables with which a command finds keelhaul-node.
func compileTypeScript(t *testing.T) (build string, env []string) {
	const source = "../../clients/typescript"
	modules := must.Get(filepath.Abs(source + "/node_modules"))
	_, err := os.Stat(filepath.Join(modules, "zod"))
	clustertest.Need(t, "zod, which 'make client-tools' installs", err)

	dir := filepath.Join(t.TempDir(), "typescript")
	for _, folder := range []string{"src", "test", "../testdata"} {
		must.Do(t, os.CopyFS(filepath.Join(dir, folder), os.DirFS(filepath.Join(source, folder))))
	}
	for to, from := range map[string]string{
		"package.json":              source + "/package.json",
		"tsconfig.json":             source + "/tsconfig.json",
		"test/actors/parcelwise.ts": "../../examples/parcelwise/typescript/parcelwise.ts",
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, to), must.Get(os.ReadFile(from)), 0o600))
	}
	must.Do(t, os.Symlink(modules, filepath.Join(dir, "node_modules")))
	for _, project := range []string{dir, filepath.Join(dir, "test")} {
		output, err := exec.CommandContext(t.Context(), filepath.Join(modules, ".bin/tsc"), "-p", project).CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
	}
	bin := filepath.Dir(clustertest.Build(t, "cmd/keelhaul-node"))
	return filepath.Join(dir, "build/actors"), []string{"PATH=" + bin + string(os.PathListSeparator) + os.Getenv("PATH")}
}

func typeScript(t *testing.T) language {
	build, env := compileTypeScript(t)
	return language{boxes: fmt.Sprintf("node '%s/boxes.js'", build), env: env, exception: "RangeError"}
}

func TestTypeScriptLibrary(t *testing.T) {
	t.Parallel()
	build, env := compileTypeScript(t)
	cmd := exec.CommandContext(t.Context(), "node", "--test", "shared.test.js", "values.test.js", "generated.test.js")
	cmd.Dir, cmd.Env = build, append(os.Environ(), env...)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestGoAndTypeScriptReachEachOther(t *testing.T) { reachEachOther(startMixed(t, typeScript, 3)) }

func TestATypeScriptWorkersTroubleCostsNoNodeAndNoAnswer(t *testing.T) {
	surviveTrouble(t, startMixed(t, typeScript, 1))
}

// Its watchdog takes a byte from the pipe whenever a turn is slow.
func TestATypeScriptWorkerStaysInStepAfterASlowTurn(t *testing.T) {
	m := startMixed(t, typeScript, 1)
	for i := range 3 {
		want := fmt.Sprintf(`"position":%d,.*"reply":1\b`, i+1)
		m.await("/v1/actors/box/b/trouble", fmt.Sprint(i), `{"how": "slow"}`, want)
	}
}

func TestATypeScriptProgramThatCannotBeServedSaysWhyAtItsStart(t *testing.T) {
	t.Parallel()
	l := typeScript(t)
	refuseToStart(t, l.env, []flawed{
		{"import", l.boxes, "Error: a library is missing"},
		{"union", l.boxes, `a value of the collection "either" is a union`},
		{"stub", l.boxes, `account's "charge": it has the field "CENTS", and its receiver has not`},
		{"no pack", l.boxes, `the Go stub of "pack": the actor type "box" has no message "pack"`},
	})
}
