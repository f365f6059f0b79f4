//go:build openbugs

package sandbox

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// A limit on the size of files stands in for the disk: either fails each write.
func TestBugCrashOnAFailedDiskLeavesNoReport(t *testing.T) {
	if path := os.Getenv("CRASH_FILE"); path != "" {
		if _, err := KeepCrash(path); err != nil {
			t.Fatal(err)
		} else if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, new(syscall.Rlimit)); err != nil {
			t.Fatal(err)
		}
		go panic("a bug")
		select {}
	}
	path := filepath.Join(t.TempDir(), "crash")
	node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env = append(os.Environ(), "CRASH_FILE="+path)
	logged, end := node.CombinedOutput()
	kept, err := os.ReadFile(path)
	if err != nil || node.ProcessState.ExitCode() != 2 {
		t.Fatalf("the process ended with %v, %v: %s", end, err, logged)
	}
	if !strings.Contains(string(logged)+string(kept), "goroutine ") {
		t.Error("the crash has left no report")
	}
}
