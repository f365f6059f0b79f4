package seeded

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Package is a package that has tests.
type Package struct {
	Dir, ImportPath           string
	TestImports, XTestImports []string
	TestGoFiles, XTestGoFiles []string

	plain, seeded string // its test programs; it has no seeded one unless it can use virtual time
}

func (p *Package) imports(suffixes ...string) bool {
	return slices.ContainsFunc(slices.Concat(p.TestImports, p.XTestImports), func(path string) bool {
		return slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(path, suffix) })
	})
}

func (p *Package) virtual() bool { return p.imports("testing/synctest", "test/memcluster") }

// Real reports whether its tests only drive real processes.
func (p *Package) Real() bool { return !p.virtual() && p.imports("os/exec", "/clustertest") }

// Only running a test shows whether it uses virtual time. So it starts in the plain program, which
// exits with wantsSeed at the first bubble, and starts again in the seeded one.
const (
	wantsSeed = 77
	seedVar   = "KEELHAUL_TEST_SEED"
)

func bubbleEdits(imports, prologue string) []Edit {
	const file, test = "testing/synctest/synctest.go", "func Test(t *testing.T, f func(*testing.T)) {"
	return []Edit{
		{File: file, Old: `"internal/synctest"`, New: `"internal/synctest"; "syscall"; ` + imports},
		{File: file, Old: test, New: fmt.Sprintf("%s\nif seed, ok := syscall.Getenv(%q); ok { %s }", test, seedVar, prologue)},
	}
}

var (
	plainEdits  = bubbleEdits("", fmt.Sprintf("_ = seed; syscall.Exit(%d)", wantsSeed))
	seededEdits = slices.Concat(Runtime,
		bubbleEdits(`"runtime"; "strconv"`, "n, _ := strconv.ParseUint(seed, 10, 64); runtime.Reseed(n + bubbles<<32); bubbles++"),
		[]Edit{
			// A test that plays many bubbles wants each to differ.
			{File: "testing/synctest/bubbles.go", New: "package synctest\nvar bubbles uint64"},
			// Raft's time-outs and TLS draw from crypto/rand.
			{File: "crypto/internal/sysrand/rand.go", Old: `"os"`, New: `"os"; "runtime"`},
			{File: "crypto/internal/sysrand/rand.go", Old: "func Read(b []byte) {", New: "func Read(b []byte) {\nif runtime.SeededBytes(b) { return }"},
		})
)

//go:embed unseeded.txt
var unseeded string

// heapLimit is where the collector begins in a seeded test. That does not change its course.
const heapLimit = "1536MiB"

// Tests lists the package's tests.
func (p *Package) Tests() ([]string, error) {
	list := exec.Command(p.plain, "-test.list", "^(Test|Example|Fuzz)")
	list.Dir, list.Stderr = p.Dir, os.Stderr
	output, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the tests of %s: %w", p.ImportPath, err)
	}
	return strings.Fields(string(output)), nil
}

// Run has execute run a test in the right program, with env added to its environment.
// If it calls execute twice, only the second call counts.
func (p *Package) Run(test string, seed uint64, execute func(program string, env []string) error) (wasSeeded bool, err error) {
	var env []string
	if p.virtual() && !strings.Contains(unseeded, "\n"+test+" ") {
		env = append(env, fmt.Sprint(seedVar, "=", seed))
	}
	err = execute(p.plain, env)
	if exit, ok := err.(*exec.ExitError); !ok || exit.ExitCode() != wantsSeed {
		return false, err
	}
	return true, execute(p.seeded, append(env, "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT="+heapLimit))
}

// Build says how to compile tests.
type Build struct {
	Race    bool
	Changes string // a file of changes to the sources, in the format of go build -overlay
}

// Compile builds the packages' tests into dir.
func (b Build) Compile(dir string, patterns []string) ([]*Package, error) {
	listed, err := Go(append([]string{"list", "-json=Dir,ImportPath,TestImports,XTestImports,TestGoFiles,XTestGoFiles"}, patterns...)...)
	if err != nil {
		return nil, err
	}
	var packages, virtual []*Package
	for list := json.NewDecoder(strings.NewReader(listed)); list.More(); {
		p := new(Package)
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
		return b.compile(filepath.Join(dir, "plain"), plainEdits, packages, func(p *Package, program string) { p.plain = program })
	})
	builds.Go(func() error {
		return b.compile(filepath.Join(dir, "seeded"), seededEdits, virtual, func(p *Package, program string) { p.seeded = program })
	})
	return packages, builds.Wait()
}

// compile builds one program for each package, on a Go with some edits.
func (b Build) compile(dir string, edits []Edit, packages []*Package, built func(*Package, string)) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	root, err := Root(dir)
	if err != nil {
		return err
	}
	files, err := Apply(filepath.Join(root, "src"), edits)
	if err != nil {
		return err
	}
	overlay, err := Overlay(dir, files, b.Changes)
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
		cmd := Command(root, slices.Concat([]string{"test", "-c", "-vet=off", "-trimpath", "-ldflags=-w", fmt.Sprint("-race=", b.Race),
			"-overlay", overlay, "-o", filepath.Join(dir, fmt.Sprint(round)) + "/"}, paths)...)
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("the tests do not build: %w\n%s", err, output)
		}
	}
	return nil
}
