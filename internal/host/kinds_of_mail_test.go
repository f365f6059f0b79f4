package host_test

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Hundreds of slow receivers must leave both credit and a backlog for sound mail of their own kind.
func TestSlowReceiversDelayNoSoundMailOfTheirKind(t *testing.T) {
	burstBesideSlowReceivers(t, 10_000, func(to actor.Key[diary]) note { return note{Tell: to, Then: &note{Refuse: true}} })
}

// A pair's one note is long delivered, and it has asked questions ever since. Then no note gets through, as behind an endless backlog of them.
func TestBusyPairWaitsOnlyWithItsPresentKindOfMail(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		for _, n := range w.Nodes {
			n.DelaySyncs(20 * time.Millisecond)
		}
		w.tell("a", "b", note{Line: "long ago"})
		const questions = 300
		for i := range questions {
			if i == questions-50 {
				w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
					if d.Topic == journal.TopicOf("diary", "note", false) {
						done(host.Receipt{})
					} else {
						w.receive(d, done)
					}
				})))
			}
			w.begin("a", fmt.Sprint(i), "", note{Errand: &errand{Ask: "b", Within: time.Hour}})
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		state, err := w.read("b")
		if w.Must(err); state.Position != 1+questions {
			t.Errorf("%d questions wait behind the notes of others", 1+questions-state.Position)
		}
	})
}

// The node can read 1,250 routes a second, and 6,000 have a second note to be read. So has one pair a second question.
func TestMailToBeReadWaitsBehindNoOtherKind(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the queue's rate goes by the cores
	synctest.Test(t, func(t *testing.T) {
		w := &world{Rig: rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t: t, memory: 512 << 20}
		w.queue = admission.NewQueue(admission.Config{
			Env: env.Env{Metrics: prometheus.NewRegistry()}, Memory: admission.NewBudget(1 << 20), Debt: func() int { return 100 },
		})
		defer w.queue.Close()
		w.moveTo(w.Nodes[0])
		gate := make(chan struct{})
		w.divert("", func(d *host.Delivery, done func(host.Receipt)) {
			go func() {
				<-gate
				w.receive(d, done)
			}()
		})
		var last <-chan answer
		for i := range 2 * 6000 {
			last = w.begin(fmt.Sprint(i/2), fmt.Sprint(i), "", note{Tell: actor.Key[diary](fmt.Sprint("to", i/2)), Then: &note{Refuse: true}})
		}
		w.Must((<-last).err)
		close(gate)
		time.Sleep(500 * time.Millisecond)
		for _, id := range []string{"1", "2"} {
			w.begin("a", id, "", note{Errand: &errand{Ask: "b", Within: time.Hour}})
		}
		w.awaitPosition("b", 2, time.Second)
		if routes := w.node.Metric("keelhaul_host_routes_waiting"); routes < 3000 {
			t.Errorf("only %v routes were still in line", routes)
		}
	})
}

// No note gets through, as behind an endless backlog of them. A question must wait only if a note of its own pair does.
func TestBugMailWaitsBehindAnotherKind(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.tell("a", "b", note{Line: "long ago"})
		time.Sleep(time.Second)
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if d.Topic == journal.TopicOf("diary", "note", false) {
				done(host.Receipt{})
			} else {
				w.receive(d, done)
			}
		})))
		ask := errand{Ask: "b", Query: note{Line: "q"}, Within: time.Hour}
		w.run("a", "ask", ask)
		w.tell("saved", "b", note{Line: "1"})
		w.run("saved", "ask", ask)
		unsaved := w.begin("unsaved", "tell", "", note{Tell: "c", Then: &note{Line: "2"}})
		w.run("unsaved", "ask", errand{Ask: "c", Query: note{Line: "r"}, Within: time.Hour})
		w.Must((<-unsaved).err)
		time.Sleep(5 * time.Second)
		w.wantLines("b", "long ago", "q")

		// A receiver that has been recovered would take a question that came first for the oldest mail.
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if len(d.Mail) > 0 && d.Mail[0].Message == "query" {
				t.Errorf("the question of %s has set out before its note", d.From)
			}
			w.receive(d, done)
		})))
		time.Sleep(5 * time.Second)
		w.wantLines("b", "long ago", "q", "1", "q")
		w.wantLines("c", "2", "r")
	})
}
