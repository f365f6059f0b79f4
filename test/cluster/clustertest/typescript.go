package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// TypeScriptActors compiles a copy of the library and its tests, with Parcelwise among those. It returns that folder,
// and the variables with which a command finds keelhaul-node and tsc.
func TypeScriptActors(t testing.TB) (library string, env []string) {
	t.Helper()
	clone := filepath.Dir(strings.TrimSpace(string(must.Get(exec.Command("go", "env", "GOMOD").Output()))))
	source, library := filepath.Join(clone, "clients/typescript"), filepath.Join(t.TempDir(), "typescript")
	modules := filepath.Join(source, "node_modules")
	_, err := os.Stat(filepath.Join(modules, "zod"))
	Need(t, "zod, which 'make client-tools' installs", err)

	for _, folder := range []string{"src", "test", "../testdata"} {
		must.Do(t, os.CopyFS(filepath.Join(library, folder), os.DirFS(filepath.Join(source, folder))))
	}
	if rigged := os.Getenv("KEELHAUL_RIGGED"); rigged != "" { // by test/sabotage
		must.Do(t, exec.Command("cp", "-R", filepath.Join(rigged, "clients/typescript/src"), library).Run())
	}
	for to, from := range map[string]string{
		"package.json":              source + "/package.json",
		"tsconfig.json":             source + "/tsconfig.json",
		"test/actors/parcelwise.ts": clone + "/examples/parcelwise/typescript/parcelwise.ts",
		"test/actors/models.ts":     clone + "/test/pairs/models.ts",
	} {
		must.Do(t, os.WriteFile(filepath.Join(library, to), must.Get(os.ReadFile(from)), 0o600))
	}
	must.Do(t, os.Symlink(modules, filepath.Join(library, "node_modules")))
	tools := filepath.Join(modules, ".bin")
	for _, project := range []string{library, filepath.Join(library, "test")} {
		output, err := exec.CommandContext(t.Context(), filepath.Join(tools, "tsc"), "-p", project).CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
	}
	path := []string{filepath.Dir(Build(t, "cmd/keelhaul-node")), tools, os.Getenv("PATH")}
	return library, []string{"PATH=" + strings.Join(path, string(os.PathListSeparator))}
}

// RunTypeScript runs Node.js among the programs that [TypeScriptActors] compiles, and fails the test if that fails.
func RunTypeScript(t testing.TB, args ...string) {
	t.Helper()
	library, env := TypeScriptActors(t)
	cmd := exec.CommandContext(t.Context(), "node", args...)
	cmd.Dir, cmd.Env = filepath.Join(library, "build/actors"), append(os.Environ(), env...)
	output, err := cmd.CombinedOutput()
	t.Logf("%s", output)
	must.Do(t, err)
}
