package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Together their states are several times the workspace, and each turn takes a while.
func TestLargeActorsTakeTurnsInTheWorkspaceAndSmallOnesDoNotWait(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const actors, workspace = 60, 64 << 20
		for i := range actors {
			w.Must(w.send(fmt.Sprint(i), note{Line: strings.Repeat("x", 1<<19)}).err)
		}
		var answers []func() error
		for i := range actors {
			answered := w.begin(fmt.Sprint(i), "again", "", note{Line: "again", Hang: 300 * time.Millisecond})
			answers = append(answers, func() error { return (<-answered).err })
		}
		time.Sleep(400 * time.Millisecond)
		began := time.Now()
		if w.Must(w.send("small", note{Line: "small"}).err); time.Since(began) > 100*time.Millisecond {
			t.Errorf("a small actor waited %v", time.Since(began))
		}
		if used := w.node.Metric("keelhaul_host_working_bytes"); used < workspace/2 || used > workspace {
			t.Errorf("the turns have %v bytes", used)
		}
		for _, answer := range answers {
			w.Must(answer())
		}
		time.Sleep(time.Second)
		if left := w.node.Metric("keelhaul_host_working_bytes") + w.node.Metric("keelhaul_host_queued_bytes"); left != 0 {
			t.Errorf("%v bytes were not given back", left)
		}
	})
}
