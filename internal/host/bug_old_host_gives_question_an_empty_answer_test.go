package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// The first host's release has the message with no reply.
func TestBugOldHostGivesQuestionAnEmptyAnswer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.dropReply(func(h *app.Handler) { h.Reply = nil })
		w.run("order", "ask", errand{Ask: "depot", Query: note{Line: "q"}, Within: 24 * time.Hour})
		time.Sleep(time.Minute)
		w.moveTo(w.Nodes[1])
		time.Sleep(time.Minute)
		w.wantLines("order", "ask", "re q")
		w.wantLines("depot", "q")
		w.wantParked(0)
	})
}

// An earlier runtime has sent such an answer. It must hold up nothing, nor pass for a refusal.
func TestAnEmptyAnswerEndsItsExchange(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.dropReply(func(*app.Handler) {})
		w.run("order", "ask", errand{Ask: "depot", Query: note{Line: "q"}, Within: 24 * time.Hour})
		time.Sleep(time.Minute)
		w.wantLines("order", "ask", actor.ErrTimeout.Error())
		w.wantParked(0)
	})
}

// dropReply has the present host's handler of queries return no reply. It has not run yet.
func (w *world) dropReply(also func(*app.Handler)) {
	h := w.host.Load().Types["diary"].Handlers["query"]
	run := h.Run
	h.Run = func(in app.Input) (app.Output, error) {
		out, err := run(in)
		out.Reply = nil
		return out, err
	}
	also(h)
}
