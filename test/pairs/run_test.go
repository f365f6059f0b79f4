package pairs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/test/pairs/play"
)

// run compiles a program of some pairs, and returns its report on each, for one cluster version after another.
// It calls the compiler itself, since `go run` would leave half a megabyte for each pair in the build cache.
func run(t *testing.T, pairs []Pair, versions ...uint) []play.Report {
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
	imports, program := filepath.Join(dir, "importcfg"), filepath.Join(dir, "main")
	// The writer of old values is kept in a test file, which the overlay makes a part of its package.
	frozen, err := filepath.Abs("../../internal/migrate/frozen")
	check(err)
	overlay := filepath.Join(dir, "overlay.json")
	check(os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, filepath.Join(frozen, "writer.go"), filepath.Join(frozen, "writer_test.go")), 0o600))
	packages := output("go", "list", "-overlay", overlay, "-export", "-deps", "-f", "{{if .Export}}packagefile {{.ImportPath}}={{.Export}}{{end}}", "./play", "encoding/gob")
	check(os.WriteFile(imports, fmt.Appendf(packages, "packagefile %s=%s\n", play.Library, filepath.Join(dir, "library.a")), 0o600))
	compile := func(pkg, text string) (object string) {
		name := path.Base(pkg)
		source, object := filepath.Join(dir, name+".go"), filepath.Join(dir, name+".a")
		check(os.WriteFile(source, []byte(text), 0o600))
		// Compiling takes most of the time, so it is done without optimisation.
		output("go", "tool", "compile", "-p", pkg, "-N", "-l", "-dwarf=false", "-pack", "-importcfg", imports, "-o", object, source)
		return object
	}
	main, library := Program(pairs)
	compile(play.Library, library)
	object := compile("main", main)
	output("go", "tool", "link", "-s", "-w", "-importcfg", imports, "-o", program, object)

	var reports []play.Report
	for _, version := range versions {
		lines := json.NewDecoder(bytes.NewReader(output(program, fmt.Sprint("-version=", version))))
		for range pairs {
			reports = append(reports, play.Report{})
			check(lines.Decode(&reports[len(reports)-1]))
		}
	}
	return reports
}
