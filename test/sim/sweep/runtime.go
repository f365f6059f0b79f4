package main

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/test/seeded"
)

//go:embed gate.go.txt
var gates string

// runtimeEdits are what the simulator needs of Go's runtime, beyond a seed.
var runtimeEdits = []seeded.Edit{
	// Virtual time passes while goroutines wait for locks.
	{File: "runtime/runtime2.go", Old: "var isIdleInSynctest = [len(waitReasonStrings)]bool{", New: "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n" +
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
	// Without a collector, a run that spins would take all of the machine's memory.
	{File: "runtime/mheap.go", Old: "func (h *mheap) grow(npage uintptr) (uintptr, bool) {", New: "func (h *mheap) grow(npage uintptr) (uintptr, bool) {\n" +
		`if h.pagesInUse.Load()+npage > 3<<30/pageSize { throw("the run has used 3 GiB; something spins, or clients have retried through a long outage") }`},
	// For the same reason slices always double. A simulated file that grew by a quarter
	// at a time would leave four times its size behind.
	{File: "runtime/slice.go", Old: "const threshold = 256", New: "const threshold = 64 << 20"},
	// Gates.
	{File: "runtime/gate.go", New: gates},
	{File: "runtime/runtime2.go", Old: "bubble  *synctestBubble", New: "bubble *synctestBubble\ngate *Gate"},
	{File: "runtime/proc.go", Old: "newg.bubble = callergp.bubble", New: "newg.bubble = callergp.bubble\nnewg.gate = callergp.gate"},
	{File: "runtime/proc.go", Old: "\tmcall(park_m)\n}", New: "\tmcall(park_m)\nif gp.gate != nil { gp.gate.pass(gp, reason) }\n}"},
}

// build compiles the simulator's test on the seeded runtime.
func build(program string) error {
	dir, err := os.MkdirTemp("", "runtime")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	root, err := seeded.Root(dir)
	if err != nil {
		return err
	}
	files, err := seeded.Apply(filepath.Join(root, "src"), slices.Concat(seeded.Runtime, runtimeEdits))
	if err != nil {
		return err
	}
	if files["go.mod"], err = copyPebble(filepath.Join(dir, "pebble")); err != nil {
		return err
	}
	overlay, err := seeded.Overlay(dir, files, *changes)
	if err != nil {
		return err
	}

	// Without -trimpath, the build cache would take each copy of Pebble for another.
	cmd := seeded.Command(root, "test", "-c", "-vet=off", "-trimpath", "-tags=seeded", "-overlay", overlay, "-o", program, "./test/sim")
	cmd.Env = append(cmd.Env, "CGO_ENABLED=0")
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("building the simulator (this must run from the repository's root): %w", err)
	}
	return nil
}
