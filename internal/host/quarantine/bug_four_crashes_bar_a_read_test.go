//go:build openbugs

package quarantine

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestBugFourCrashesBarARead(t *testing.T) {
	read, c := call(1).view(), Config{File: filepath.Join(t.TempDir(), "quarantine")}
	start := func(report string) *Quarantine {
		c.Env = env.System(slog.New(slog.DiscardHandler))
		c.Env.KeepCrash = func(string) (string, error) { return report, nil }
		return Open(c)
	}
	q := start("")
	for range 4 {
		q.Note(read).End()
		q = start("panic: a bug\n\ngoroutine 9 [running]:\nmain.notify()\n\n")
	}
	defer q.Close()
	if why := q.suspects.holds(read.id(), time.Now().Add(30*time.Second)); why != nil {
		t.Errorf("a read that had returned is held 30 s later: %v", why)
	}
}
