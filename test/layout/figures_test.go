// Package layout tests the shape of the code: which package may import which, and how large things may grow.
package layout

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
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
		{"lines of Go code, without comments, tests and what is generated", c.lines, 143_000},
	} {
		t.Logf("%s: %d", figure.name, figure.got)
		if figure.got > figure.limit {
			t.Errorf("%s: %d, and the limit is %d", figure.name, figure.got, figure.limit)
		}
	}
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
		c.lines += linesOfCode(source)
	})
	return c
}

// linesOfCode counts the lines on which a token begins, so that a comment costs nothing.
func linesOfCode(source []byte) int {
	file := token.NewFileSet().AddFile("", -1, len(source))
	var tokens scanner.Scanner
	tokens.Init(file, source, nil, 0)
	lines := map[int]bool{}
	for at, kind, _ := tokens.Scan(); kind != token.EOF; at, kind, _ = tokens.Scan() {
		lines[file.Line(at)] = true
	}
	return len(lines)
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
