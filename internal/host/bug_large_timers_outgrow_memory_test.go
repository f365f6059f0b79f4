package host_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Timers come due together, and most must wait for their handler's first runs to end. Whatever
// they hold meanwhile must fit the workspace. The heap is measured, so this test runs alone.
func TestBugLargeTimersOutgrowMemory(t *testing.T) {
	const timers, size, workspace = 120, 900 << 10, 64 << 20
	synctest.Test(t, func(t *testing.T) {
		w := &world{Rig: rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t: t}
		w.moveTo(w.Nodes[0])
		due := time.Now().Add(time.Minute)
		report := note{Line: "filed", Hang: time.Second, Padding: strings.Repeat("x", size)}
		for i := range timers {
			w.Must(w.send(fmt.Sprint(i), note{Line: "armed", In: time.Until(due), Then: &report}).err)
		}
		time.Sleep(time.Until(due) - time.Second)
		before := liveHeap()
		time.Sleep(1200 * time.Millisecond)
		if held := liveHeap() - before; held > workspace {
			t.Errorf("the timers hold %d MiB, and the workspace has %d", held>>20, workspace>>20)
		}
		time.Sleep(30 * time.Second)
		for i := range timers {
			w.wantLines(fmt.Sprint(i), "armed", "filed")
		}
		if left := w.node.Metric("keelhaul_host_working_bytes"); left != 0 {
			t.Errorf("%v bytes were not given back", left)
		}
	})
}
