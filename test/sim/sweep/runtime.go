package main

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

// The simulator needs a Go runtime whose every choice follows a seed. The
// installed one is never touched: the compiler is shown edited copies of a few
// of its files, through -overlay, and only when it builds the simulator.

// additions is the one file that is added to package runtime.
//
//go:embed seeded.go.txt
var additions []byte

// An edit replaces text that must occur exactly once in a file.
type edit struct{ file, old, new string }

var runtimeEdits = []edit{
	// Hash keys, and whatever else is drawn before the simulation starts.
	{"rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	// Map order and math/rand, the order of select cases, and that of timers due together.
	{"rand.go", "func rand() uint64 {", "func rand() uint64 {\nif getg().bubble != nil { return seededRand() }"},
	{"select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"time.go", "t.rand = cheaprand()", "t.rand = uint32(seededRand())"},
	// The order of maps keyed by pointers. Addresses differ from run to run,
	// with the number of threads that happened to start.
	{"alg.go", "cpu.X86.HasAES &&", "false &&"},
	{"alg.go", "cpu.ARM64.HasAES {", "false {"},
	{"hash64.go", "func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {",
		"func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {\nword := stableWord(uintptr(r8(p)))\np = noescape(unsafe.Pointer(&word))"},
	// Likewise the order in which a select waits on its channels, which is that in which their timers draw lots.
	{"chan.go", "\tlock mutex\n}", "\tlock mutex\nserial uintptr\n}\nvar channels uintptr"},
	{"chan.go", "c.elemsize = uint16(elem.Size_)", "c.elemsize = uint16(elem.Size_)\nchannels++\nc.serial = channels"},
	{"select.go", "return uintptr(unsafe.Pointer(c))", "return c.serial"},
	// Whether a goroutine that wakes runs next or waits its turn, so that seeds
	// explore different interleavings.
	{"proc.go", "if randomizeScheduler && next && randn(2) == 0 {", "if gp.bubble != nil && next && seededRand()&1 == 0 {"},
	// Nothing may depend on real time: not time slices, not a mutex's fairness,
	// and not how long a write to the trace takes.
	{"proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 {\nif true { return 0 }"},
	{"sema.go", "func internal_sync_nanotime() int64 {", "func internal_sync_nanotime() int64 {\nif b := getg().bubble; b != nil { return b.now }"},
	// Virtual time passes while goroutines wait for locks.
	{"runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n" +
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
	// Without a collector, a run that spins would take all of the machine's memory.
	{"mheap.go", "func (h *mheap) grow(npage uintptr) (uintptr, bool) {", "func (h *mheap) grow(npage uintptr) (uintptr, bool) {\n" +
		`if h.pagesInUse.Load()+npage > 3<<30/pageSize { throw("the run has used 3 GiB; something spins, or clients have retried through a long outage") }`},
	// For the same reason slices always double. A simulated file that grew by a quarter
	// at a time would leave four times its size behind.
	{"slice.go", "const threshold = 256", "const threshold = 64 << 20"},
	// Gates.
	{"runtime2.go", "bubble  *synctestBubble", "bubble *synctestBubble\ngate *Gate"},
	{"proc.go", "newg.bubble = callergp.bubble", "newg.bubble = callergp.bubble\nnewg.gate = callergp.gate"},
	{"proc.go", "\tmcall(park_m)\n}", "\tmcall(park_m)\nif gp.gate != nil { gp.gate.pass(gp, reason) }\n}"},
}

// build compiles the simulator's test on the seeded runtime.
func build(program string) error {
	dir, err := os.MkdirTemp("", "runtime")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	goroot, err := goSays("env", "GOROOT")
	if err != nil {
		return err
	}
	source := filepath.Join(goroot, "src", "runtime")
	files, err := applyEdits(source, runtimeEdits)
	if err != nil {
		return err
	}
	files["seeded.go"] = string(additions)
	goMod, err := copyPebble(filepath.Join(dir, "pebble"))
	if err != nil {
		return err
	}

	var overlay struct{ Replace map[string]string }
	overlay.Replace = map[string]string{}
	if *changes != "" {
		list, err := os.ReadFile(*changes)
		if err := errors.Join(err, json.Unmarshal(list, &overlay)); err != nil {
			return err
		}
	}
	texts := map[string]string{"go.mod": goMod}
	for name, text := range files {
		texts[filepath.Join(source, name)] = text
	}
	for path, text := range texts {
		edited := filepath.Join(dir, filepath.Base(path)+".txt")
		overlay.Replace[path] = edited
		if err := os.WriteFile(edited, []byte(text), 0o644); err != nil {
			return err
		}
	}
	list, _ := json.Marshal(overlay) // strings only
	listFile := filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(listFile, list, 0o644); err != nil {
		return err
	}

	// Without -trimpath, the build cache would take each copy of Pebble for another.
	cmd := exec.Command("go", "test", "-c", "-vet=off", "-trimpath", "-tags=seeded", "-overlay", listFile, "-o", program, "./test/sim")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("building the simulator (this must run from the repository's root, with a Go that is installed outside GOMODCACHE): %w", err)
	}
	return nil
}

// applyEdits returns the new text of each file that they change, by its name in the folder source.
func applyEdits(source string, edits []edit) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(source, e.file)
		if files[e.file] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[e.file] = string(text)
		}
		if strings.Count(files[e.file], e.old) != 1 {
			return nil, fmt.Errorf("%s does not have %q exactly once; bring the edits in test/sim/sweep up to date", path, e.old)
		}
		files[e.file] = strings.Replace(files[e.file], e.old, e.new, 1)
	}
	return files, nil
}

func goSays(args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	cmd.Stderr = os.Stderr
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w", strings.Join(args, " "), err)
	}
	return strings.TrimSpace(string(output)), nil
}
