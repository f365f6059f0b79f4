package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/test/memnet"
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

// Any number of a slow handler's runs may be under way, and they reserve little for what they may write.
func TestASlowHandlerThatWritesMuchKeepsToTheWorkspace(t *testing.T) {
	for name, story := range map[string]struct {
		byMail      bool
		actors      int
		before, now int // what it writes
	}{
		"for clients":            {actors: 60, now: 512 << 10},
		"for mail":               {byMail: true, actors: 60, now: 512 << 10},
		"a little for very many": {actors: 600, now: 40 << 10},
		"as forecast":            {actors: 600, before: 40 << 10, now: 40 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				const workspace, slow = 64 << 20, 50 * time.Millisecond
				w.Must(w.send("first", note{Line: "x", Repeat: story.before, Hang: 10 * slow}).err)
				w.Net.SetConditions(memnet.Conditions{Delay: 5 * time.Millisecond})
				much := note{Line: "x", Repeat: story.now, Hang: slow}
				var answers []<-chan answer
				for i := range story.actors {
					if key := fmt.Sprint(i); story.byMail {
						answers = append(answers, w.begin("sender "+key, "tell", "", note{Tell: actor.Key[diary](key), Then: &much}))
					} else {
						answers = append(answers, w.begin(key, "much", "", much))
					}
				}
				most := 0.
				for range 1000 {
					time.Sleep(5 * time.Millisecond)
					most = max(most, w.node.Metric("keelhaul_host_working_bytes"))
				}
				if most > workspace {
					t.Errorf("the turns had %.0f MiB of a workspace of %d", most/(1<<20), workspace>>20)
				}
				for i, answered := range answers {
					w.Must((<-answered).err)
					if next := w.send(fmt.Sprint(i), note{Line: "next"}); next.Position != 2 {
						t.Errorf("the turn after actor %d's large one: %+v", i, next)
					}
				}
			})
		})
	}
}

// A job that waits for the small workspace is woken when its actor gives back a claim on the large one.
//
// Here a failed send holds that claim until a majority has confirmed its answer, and a timer waits behind
// it, with no deadline. While one claim waits no other may grow, so the whole host depends on that wake-up.
func TestBugWorkspaceStall(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		twoKiB := strings.Repeat("x", 2<<10)
		w.Must((<-w.begin("bystander", "first", "", note{Line: twoKiB})).err)
		w.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})

		// The timer falls due while a handler runs whose turn turns out too large.
		w.Must((<-w.begin("victim", "set", "", note{Line: twoKiB, In: 50 * time.Millisecond, Then: &note{Line: "fired"}})).err)
		w.wantCode(<-w.begin("victim", "too large", "", note{Line: "x", Repeat: limits.Output, Hang: 100 * time.Millisecond}), api.CodeHandlerFailed)

		time.Sleep(10 * time.Minute)
		if used := w.node.Metric("keelhaul_host_working_bytes"); used != 0 {
			t.Logf("the workspace has %v bytes in use", used)
		}
		if _, err := w.read("bystander"); err != nil {
			t.Errorf("ten idle minutes later, a read of another actor got: %v", err)
		}
		select {
		case a := <-w.begin("bystander", "second", "", note{Line: "second"}):
			if a.err != nil {
				t.Errorf("ten idle minutes later, a send to another actor got: %v", a.err)
			}
		case <-time.After(time.Minute):
			t.Error("ten idle minutes later, a send to another actor got no answer")
		}
		if state, _ := w.read("victim"); state.Position != 2 {
			t.Errorf("the timer has not fired, or its actor cannot be read: position %d", state.Position)
		}
	})
}
