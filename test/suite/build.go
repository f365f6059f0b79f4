package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/test/seeded"
)

// pkg is a package that has tests.
type pkg struct {
	Dir, ImportPath           string
	TestImports, XTestImports []string
	TestGoFiles, XTestGoFiles []string

	plain, seeded string // its test programs; it has no seeded one unless it can use virtual time
}

func (p *pkg) imports(suffixes ...string) bool {
	return slices.ContainsFunc(slices.Concat(p.TestImports, p.XTestImports), func(path string) bool {
		return slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(path, suffix) })
	})
}

func (p *pkg) virtual() bool { return p.imports("testing/synctest", "test/memcluster") }

func (p *pkg) whole() bool { return !p.virtual() && p.imports("os/exec", "/clustertest") }

// Only running a test shows whether it uses virtual time. So it starts in the plain program, which
// exits with wantsSeed at the first bubble, and starts again in the seeded one.
const (
	wantsSeed = 77
	seedVar   = "KEELHAUL_TEST_SEED"
)

func bubbleEdits(imports, prologue string) []seeded.Edit {
	const file, test = "testing/synctest/synctest.go", "func Test(t *testing.T, f func(*testing.T)) {"
	return []seeded.Edit{
		{File: file, Old: `"internal/synctest"`, New: `"internal/synctest"; "syscall"; ` + imports},
		{File: file, Old: test, New: fmt.Sprintf("%s\nif seed, ok := syscall.Getenv(%q); ok { %s }", test, seedVar, prologue)},
	}
}

var (
	plainEdits  = bubbleEdits("", fmt.Sprintf("_ = seed; syscall.Exit(%d)", wantsSeed))
	seededEdits = slices.Concat(seeded.Runtime,
		bubbleEdits(`"runtime"; "strconv"`, "n, _ := strconv.ParseUint(seed, 10, 64); runtime.Reseed(n + bubbles<<32); bubbles++"),
		[]seeded.Edit{
			// A test that plays many bubbles wants each to differ.
			{File: "testing/synctest/bubbles.go", New: "package synctest\nvar bubbles uint64"},
			// Raft's time-outs and TLS draw from crypto/rand.
			{File: "crypto/internal/sysrand/rand.go", Old: `"os"`, New: `"os"; "runtime"`},
			{File: "crypto/internal/sysrand/rand.go", Old: "func Read(b []byte) {", New: "func Read(b []byte) {\nif runtime.SeededBytes(b) { return }"},
		})
)

// build compiles the packages' tests into dir.
func build(dir string, patterns []string) ([]*pkg, error) {
	listed, err := seeded.Go(append([]string{"list", "-json=Dir,ImportPath,TestImports,XTestImports,TestGoFiles,XTestGoFiles"}, patterns...)...)
	if err != nil {
		return nil, err
	}
	var packages, virtual []*pkg
	for list := json.NewDecoder(strings.NewReader(listed)); list.More(); {
		p := new(pkg)
		if err := list.Decode(p); err != nil {
			return nil, err
		}
		if len(p.TestGoFiles)+len(p.XTestGoFiles) > 0 {
			packages = append(packages, p)
		}
		if p.virtual() {
			virtual = append(virtual, p)
		}
	}
	var builds errgroup.Group
	builds.Go(func() error {
		return compile(filepath.Join(dir, "plain"), plainEdits, packages, func(p *pkg, program string) { p.plain = program })
	})
	builds.Go(func() error {
		return compile(filepath.Join(dir, "seeded"), seededEdits, virtual, func(p *pkg, program string) { p.seeded = program })
	})
	return packages, builds.Wait()
}

// compile builds one program for each package, on a Go with some edits.
func compile(dir string, edits []seeded.Edit, packages []*pkg, built func(*pkg, string)) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	root, err := seeded.Root(dir)
	if err != nil {
		return err
	}
	files, err := seeded.Apply(filepath.Join(root, "src"), edits)
	if err != nil {
		return err
	}
	overlay, err := seeded.Overlay(dir, files, nil)
	if err != nil {
		return err
	}
	// Go names each program by its folder, so namesakes are built in separate rounds.
	var rounds [][]string
	seen := map[string]int{}
	for _, p := range packages {
		name := filepath.Base(p.ImportPath)
		round := seen[name]
		seen[name]++
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], p.ImportPath)
		built(p, filepath.Join(dir, fmt.Sprint(round), name+".test"))
	}
	for round, paths := range rounds {
		cmd := seeded.Command(root, slices.Concat([]string{"test", "-c", "-vet=off", "-trimpath", "-ldflags=-w", fmt.Sprint("-race=", *race),
			"-overlay", overlay, "-o", filepath.Join(dir, fmt.Sprint(round)) + "/"}, paths)...)
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("the tests do not build: %w\n%s", err, output)
		}
	}
	return nil
}
