package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// stalls says whether a part hangs in its next run for a stallingDue whose port names it.
var stalls = map[string]*atomic.Bool{"handler": {}, "unmarshaler": {}}

func stall(part string, p stallingPort) {
	if string(p) == part && stalls[part].Swap(false) {
		time.Sleep(40 * time.Second)
	}
}

type stallingPort string

func (p stallingPort) MarshalText() ([]byte, error) { return []byte(p), nil }

func (p *stallingPort) UnmarshalText(text []byte) error {
	*p = stallingPort(text)
	stall("unmarshaler", *p)
	return nil
}

type stallingDue struct {
	Cents int
	Port  stallingPort
}

func (m stallingDue) Apply(*actor.Turn[dues]) error {
	stall("handler", m.Port)
	return nil
}

func TestRepeatOfAHungCopyIsComparedUnlessItsReadingHangs(t *testing.T) {
	for _, part := range []string{"handler", "unmarshaler"} {
		t.Run(part, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[stallingDue]("due"))}
				w.moveTo(w.Nodes[1])
				first, reordered := `{"Cents":900,"Port":"`+part+`"}`, `{"Port":"`+part+`","Cents":900}`
				stalls[part].Store(true)
				w.wantCode(<-w.beginDue("due", "id", first), api.CodeHandlerFailed)
				w.Must((<-w.beginDue("due", "id", reordered)).err)
				wantRepeat := func() {
					if a := <-w.beginDue("due", "id", first); a.err != nil || !a.Duplicate || a.Position != 1 {
						t.Errorf("a true repeat gets %+v", a)
					}
				}
				if part == "handler" {
					wantRepeat()
				} else { // to read it again could cost another goroutine
					w.wantCode(<-w.beginDue("due", "id", first), api.CodeIDUnverified)
				}
				time.Sleep(time.Minute)
				wantRepeat()
			})
		})
	}
}
