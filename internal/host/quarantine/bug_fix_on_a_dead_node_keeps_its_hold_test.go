package quarantine

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// A call crashes each of a node's processes but the last. Zero is an executable that is unknown.
func TestBugFixOnADeadNodeKeepsItsHold(t *testing.T) {
	id := call(1).id()
	report := fmt.Sprintf("fatal error: stack overflow\n\ngoroutine 7 [running]:\nq.runSigned(0x1, {%#x, %#x})\n\n", id.code, id.call)
	for name, c := range map[string]struct {
		executables []uint64
		held        bool
	}{
		"a fix":                         {[]uint64{1, 2}, false},
		"the same program":              {[]uint64{1, 1}, true},
		"a fix that crashes too":        {[]uint64{1, 2, 2}, true},
		"back to the first bad release": {[]uint64{1, 2, 1}, true},
		"the dead one is unknown":       {[]uint64{0, 2}, true},
		"the new one is unknown":        {[]uint64{1, 0}, true},
		"an unknown one in between":     {[]uint64{1, 0, 2}, true},
	} {
		file := filepath.Join(t.TempDir(), "quarantine")
		synctest.Test(t, func(t *testing.T) {
			var q *Quarantine
			for _, executable := range c.executables {
				time.Sleep(time.Second)
				e := env.System(slog.New(slog.DiscardHandler))
				if q != nil {
					q.Note(call(1))
					e.KeepCrash = func(string) (string, error) { return report, nil }
				}
				q = Open(Config{Env: e, File: file, Executable: executable})
			}
			defer q.Close()
			if why := q.suspects.holds(id, time.Now()); (why != nil) != c.held {
				t.Errorf("%s: the call's hold is %v", name, why)
			}
		})
	}
}
