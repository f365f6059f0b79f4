package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

type dues struct{ Cents int }

type firstDue struct {
	Cents int
	Port  string
}

func (m firstDue) Apply(t *actor.Turn[dues]) error {
	t.State.Cents += m.Cents
	return nil
}

// laterDue has moved one field and added another.
type laterDue struct {
	Port  string
	Cents int
	Note  string
}

func (m laterDue) Apply(t *actor.Turn[dues]) error { return firstDue{m.Cents, m.Port}.Apply(t) }

type dueRefund laterDue

func (dueRefund) Apply(*actor.Turn[dues]) error { return nil }

const (
	firstDueBody = `{"Cents":900,"Port":"HAM"}`
	laterDueBody = `{"Port":"HAM","Cents":900,"Note":""}`
)

func (w *world) beginDue(message, id, body string) <-chan answer {
	w.requests++
	answered := make(chan answer, 1)
	s := &api.Send{Type: "dues", Key: "acme", Message: message, ID: id, Body: []byte(body)}
	w.host.Load().Send(s, w.requests, time.Now().Add(5*time.Second), func(ack api.Ack, err error) { answered <- answer{ack, err} })
	return answered
}

// chargeAndDeploy has the first release take a message under the id "old", and starts the later one.
func (w *world) chargeAndDeploy() {
	w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[firstDue]("due"))}
	w.moveTo(w.Nodes[1])
	w.Must((<-w.beginDue("due", "old", firstDueBody)).err)
	w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[laterDue]("due"), actor.On[dueRefund]("refund"))}
	w.moveTo(w.Nodes[2])
}

func TestBugUpgradedClientGets409(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.chargeAndDeploy()
		if a := <-w.beginDue("due", "old", laterDueBody); a.err != nil || !a.Duplicate || a.Position != 1 {
			t.Errorf("a redelivery gets %+v", a)
		}
		w.wantCode(<-w.beginDue("due", "old", `{"Port":"HAM","Cents":900,"Note":"more"}`), api.CodeIDReused)
		w.wantCode(<-w.beginDue("refund", "old", laterDueBody), api.CodeIDReused)

		unsaved, again := w.beginDue("due", "new", firstDueBody), w.beginDue("due", "new", laterDueBody)
		w.Must((<-unsaved).err)
		if a := <-again; a.err != nil || !a.Duplicate || a.Position != 2 {
			t.Errorf("the redelivery of a message that was not yet saved gets %+v", a)
		}
	})
}
