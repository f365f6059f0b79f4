// Package layout tests the shape of the code: which package may import which, and how large things may grow.
package layout

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// TestFiguresStayWithinTheirLimits keeps the code from growing back. A limit may only fall: lower it when you have made room.
func TestFiguresStayWithinTheirLimits(t *testing.T) {
	c := takeCensus(t)
	largest, methods := c.largestType()
	for _, figure := range []struct {
		name       string
		got, limit int
	}{
		{"methods of the largest type, " + largest, methods, 140},
		{"types with over 40 methods", c.typesWithOver(40), 18},
		{"files named bug_* that are of no open bug", c.fixedBugFiles, 0},
		{"Go files at the root", c.rootFiles, 6},
		{"packages of test/ in the operator's command", testPackagesIn(t, "./cmd/keelhaul"), 0},
		{"lines of Go that are not generated, tests, migrations or features", c.lines, 141_000},
	} {
		t.Logf("%s: %d", figure.name, figure.got)
		if figure.got > figure.limit {
			t.Errorf("%s: %d, and the limit is %d", figure.name, figure.got, figure.limit)
		}
	}
}

// features are the folders and files of what has been added since the limit of lines was set. It leaves them out.
var features = []string{
	"actor/worker", "actortest/worker", "cmd/keelhaul-node/", "internal/base/app/step.go", "internal/host/ahead.go",
	"internal/node/commands/dev_script.go", "internal/node/commands/workers.go", "internal/values/outline.go", "internal/worker/", "tools/release/wheel.go",
	"internal/host/callrate/", "internal/host/service_holds.go", "internal/base/api/service_holds.go",
	"internal/cluster/directory/service_holds.go", "internal/gateway/service_holds.go", "internal/node/services.go",
	"cmd/keelhaul/calls_hold.go", "cmd/keelhaul/top.go", "internal/ops/outcomes/", "internal/ops/vitals/handlers.go",
	"internal/base/api/handlers.go", "internal/host/outcomes.go", "internal/base/api/turns.go", "internal/journal/redo.go",
	"internal/host/redo.go", "internal/gateway/router/redo.go", "internal/gateway/redo.go", "cmd/keelhaul/redo.go",
	"cmd/keelhaul/turns.go", "internal/values/carry.go", "internal/values/gate/rollback.go",
	"internal/journal/spells.go", "internal/cluster/directory/retention.go", "internal/base/api/usage.go",
	"internal/journal/usage.go", "internal/host/usage.go", "internal/gateway/router/usage.go", "internal/gateway/usage.go",
	"cmd/keelhaul/usage.go",
	"internal/archive/", "internal/base/api/archive.go", "internal/cluster/directory/archive.go",
	"internal/gateway/archive.go", "internal/journal/archive.go", "internal/node/archive.go",
	"internal/ops/backup/extract.go", "internal/ops/vitals/archive.go", "internal/replication/archive.go",
	"cmd/keelhaul/archive.go", "cmd/keelhaul/archive_cut.go",
	"cmd/keelhaul/standby.go", "internal/base/api/standby.go", "internal/cluster/directory/standby.go",
	"internal/journal/standby.go", "internal/ops/backup/standby.go", "test/sabotage/of_standby.go",
}

// census is what one pass over the Go files has counted.
type census struct {
	methods                         map[string]int // by folder and type
	rootFiles, fixedBugFiles, lines int
}

func takeCensus(t *testing.T) census {
	c := census{methods: map[string]int{}}
	eachGoFile(t, func(file string, source []byte) {
		if path.Dir(file) == "." {
			c.rootFiles++
		}
		if strings.HasPrefix(path.Base(file), "bug_") && !isOfOpenBug(source) {
			c.fixedBugFiles++
		}
		if strings.HasSuffix(file, "_test.go") || strings.HasSuffix(file, ".pb.go") || strings.HasPrefix(file, "test/") {
			return
		}
		c.countMethods(file, source)
		within := func(prefix string) bool { return strings.HasPrefix(file, prefix) }
		if !within("internal/migrate/") && !slices.ContainsFunc(features, within) {
			c.lines += bytes.Count(source, []byte("\n"))
		}
	})
	return c
}

func isOfOpenBug(source []byte) bool {
	first, _, _ := bytes.Cut(source, []byte("\n"))
	return bytes.HasPrefix(first, []byte("//go:build")) && bytes.Contains(first, []byte("openbugs"))
}

func (c census) countMethods(file string, source []byte) {
	parsed := must.Get(parser.ParseFile(token.NewFileSet(), file, source, parser.SkipObjectResolution))
	for _, declaration := range parsed.Decls {
		method, ok := declaration.(*ast.FuncDecl)
		if !ok || method.Recv == nil {
			continue
		}
		for node := range ast.Preorder(method.Recv.List[0].Type) {
			if name, ok := node.(*ast.Ident); ok { // any others are type parameters
				c.methods[path.Dir(file)+"."+name.Name]++
				break
			}
		}
	}
}

func (c census) largestType() (name string, methods int) {
	for candidate, n := range c.methods {
		if n > methods {
			name, methods = candidate, n
		}
	}
	return name, methods
}

func (c census) typesWithOver(methods int) (types int) {
	for _, n := range c.methods {
		if n > methods {
			types++
		}
	}
	return types
}

func testPackagesIn(t *testing.T, program string) int {
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", program)
	list.Dir = root
	return bytes.Count(must.Get(list.Output()), []byte(module+"/test/"))
}

const root = "../.."

// eachGoFile gives paths from the repository's root. It passes over what builds and installers leave there.
func eachGoFile(t *testing.T, visit func(file string, source []byte)) {
	files := os.DirFS(root)
	must.Do(t, fs.WalkDir(files, ".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (file == "out" || entry.Name() == "node_modules" || file != "." && entry.Name()[0] == '.'):
			return fs.SkipDir
		case strings.HasSuffix(file, ".go"):
			visit(file, must.Get(fs.ReadFile(files, file)))
		}
		return nil
	}))
}
