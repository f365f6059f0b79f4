package pairs

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/test/pairs/play"
)

// run compiles a program of some pairs, and returns its report on each.
// It calls the compiler itself, since `go run` would leave half a megabyte for each pair in the build cache.
func run(t *testing.T, pairs []Pair) []play.Report {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	output := func(name string, args ...string) []byte {
		t.Helper()
		out, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s %q: %v\n%s", name, args, err, out)
		}
		return out
	}
	dir := t.TempDir()
	source, imports, object, program := filepath.Join(dir, "main.go"), filepath.Join(dir, "importcfg"), filepath.Join(dir, "main.a"), filepath.Join(dir, "main")
	check(os.WriteFile(source, []byte(Program(pairs)), 0o600))
	packages := output("go", "list", "-export", "-deps", "-f", "{{if .Export}}packagefile {{.ImportPath}}={{.Export}}{{end}}", "./play", "encoding/gob")
	check(os.WriteFile(imports, packages, 0o600))
	// Compiling takes most of the time, so it is done without optimisation.
	output("go", "tool", "compile", "-p", "main", "-N", "-l", "-dwarf=false", "-pack", "-importcfg", imports, "-o", object, source)
	output("go", "tool", "link", "-s", "-w", "-importcfg", imports, "-o", program, object)

	reports, lines := make([]play.Report, len(pairs)), json.NewDecoder(bytes.NewReader(output(program)))
	for i := range reports {
		check(lines.Decode(&reports[i]))
	}
	return reports
}
