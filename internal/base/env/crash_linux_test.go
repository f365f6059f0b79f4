package env

import (
	"path/filepath"
	"runtime/debug"
	"syscall"
	"testing"
)

func TestACrashReportHasItsRoomBeforeTheDiskFills(t *testing.T) {
	defer debug.SetCrashOutput(nil, debug.CrashOptions{})
	path := filepath.Join(t.TempDir(), "crash")
	for start := range 2 {
		if last, err := KeepCrash(path); last != "" || err != nil {
			t.Fatalf("start %d found %q, %v", start, last, err)
		}
		var file syscall.Stat_t
		if err := syscall.Stat(path, &file); err != nil || file.Blocks*512 < MaxCrash {
			t.Errorf("after start %d the file has %d blocks: %v", start, file.Blocks, err)
		}
	}
}
