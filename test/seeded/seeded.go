// Package seeded builds programs on a Go runtime whose every choice within a synctest bubble follows
// a seed, given one thread and GOGC=off. The installed Go is never touched: the
// compiler is shown edited copies of a few of its files, through -overlay.
package seeded

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed runtime.go.txt
var additions string

// An Edit replaces text that must occur exactly once in a file. With no Old, it adds the file.
type Edit struct{ File, Old, New string }

// Runtime are the edits to Go's sources that make a bubble repeat.
var Runtime = []Edit{
	{File: "runtime/seeded.go", New: additions},
	// Hash keys, and whatever else is drawn before the simulation starts.
	{File: "runtime/rand.go", Old: "globalRand.state.Init(*seed)", New: "globalRand.state.Init([32]byte{})"},
	// Map order and math/rand, the order of select cases, and that of timers due together.
	{File: "runtime/rand.go", Old: "func rand() uint64 {", New: "func rand() uint64 {\nif getg().bubble != nil { return seededRand() }"},
	{File: "runtime/select.go", Old: "cheaprandn(uint32(norder + 1))", New: "randn(uint32(norder + 1))"},
	{File: "runtime/time.go", Old: "t.rand = cheaprand()", New: "t.rand = uint32(seededRand())"},
	// The order of maps keyed by pointers. Addresses differ from run to run,
	// with the number of threads that happened to start.
	{File: "runtime/alg.go", Old: "cpu.X86.HasAES &&", New: "false &&"},
	{File: "runtime/alg.go", Old: "cpu.ARM64.HasAES {", New: "false {"},
	{File: "runtime/hash64.go", Old: "func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {",
		New: "func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {\nword := stableWord(uintptr(r8(p)))\np = noescape(unsafe.Pointer(&word))"},
	// Likewise the order in which a select waits on its channels, which is that in which their timers draw lots.
	{File: "runtime/chan.go", Old: "\tlock mutex\n}", New: "\tlock mutex\nserial uintptr\n}\nvar channels uintptr"},
	{File: "runtime/chan.go", Old: "c.elemsize = uint16(elem.Size_)", New: "c.elemsize = uint16(elem.Size_)\nchannels++\nc.serial = channels"},
	{File: "runtime/select.go", Old: "return uintptr(unsafe.Pointer(c))", New: "return c.serial"},
	// Whether a goroutine that wakes runs next or waits its turn, so that seeds
	// explore different interleavings.
	{File: "runtime/proc.go", Old: "if randomizeScheduler && next && randn(2) == 0 {", New: "if gp.bubble != nil && next && seededRand()&1 == 0 {"},
	// Nothing may depend on real time: not time slices, not a mutex's fairness,
	// and not how long a write to the trace takes.
	{File: "runtime/proc.go", Old: "func retake(now int64) uint32 {", New: "func retake(now int64) uint32 {\nif true { return 0 }"},
	{File: "runtime/sema.go", Old: "func internal_sync_nanotime() int64 {", New: "func internal_sync_nanotime() int64 {\nif b := getg().bubble; b != nil { return b.now }"},
	// Nor on when the heap reaches its limit. That collection leaves the pools alone, and nothing runs after it.
	{File: "runtime/mgc.go", Old: "\tfor trigger.test() && sweepone()",
		New: "if trigger.kind == gcTriggerHeap && gomaxprocs == 1 { collectUnseen(); return }\n" +
			"for trigger.test() && sweepone()"},
	{File: "runtime/mgc.go", Old: "if poolcleanup != nil {", New: "if poolcleanup != nil && !collectingUnseen {"},
	{File: "runtime/mgcscavenge.go", Old: "func (s *scavengerState) wake() {",
		New: "func (s *scavengerState) wake() {\nif true { s.sysmonWake.Store(0); return }"},
}

// Apply returns the new text of each file that the edits change, by its path under the folder source.
func Apply(source string, edits []Edit) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(source, e.File)
		if e.Old == "" {
			files[path] = e.New
			continue
		}
		if files[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(text)
		}
		if strings.Count(files[path], e.Old) != 1 {
			return nil, fmt.Errorf("%s does not have %q exactly once; bring the edit up to date", path, e.Old)
		}
		files[path] = strings.Replace(files[path], e.Old, e.New, 1)
	}
	return files, nil
}

// Overlay saves files in dir, and returns the list that shows them to the compiler in place of the real ones.
// It also has the replacements of an earlier list, unless that is "".
func Overlay(dir string, files map[string]string, earlier string) (list string, err error) {
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	if earlier != "" {
		data, err := os.ReadFile(earlier)
		if err := errors.Join(err, json.Unmarshal(data, &overlay)); err != nil {
			return "", err
		}
	}
	for path, text := range files {
		overlay.Replace[path] = filepath.Join(dir, strings.ReplaceAll(path, "/", "_")+".txt")
		if err := os.WriteFile(overlay.Replace[path], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	data, _ := json.Marshal(overlay) // strings only
	list = filepath.Join(dir, "overlay.json")
	return list, os.WriteFile(list, data, 0o644)
}

// Root links Go's installation into dir, and returns the link. A build must take it for its GOROOT,
// and use -trimpath: a toolchain that Go has downloaded lies in the module cache, which no overlay may cover.
func Root(dir string) (string, error) {
	root, err := Go("env", "GOROOT")
	if err != nil {
		return "", err
	}
	link := filepath.Join(dir, "goroot")
	return link, os.Symlink(root, link)
}

// Go returns what the go command prints.
func Go(args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	cmd.Stderr = os.Stderr
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w", strings.Join(args, " "), err)
	}
	return strings.TrimSpace(string(output)), nil
}

// Command is the go command of a [Root].
func Command(root string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(root, "bin", "go"), args...)
	cmd.Env = append(os.Environ(), "GOROOT="+root, "GOTOOLCHAIN=local")
	return cmd
}
