package host_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/host"
)

// One actor answers two questions at once. The first answer's sequel panics, and the second answer waits behind it.
func TestBugAnswerBehindAParkedOneTimesOut(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.run("a", "ask", errand{Ask: "vessel", Query: note{Line: "q"}, Within: time.Minute, Sequel: sequel{Panic: true}})
		w.run("a", "ask again", errand{Ask: "vessel", Query: note{Line: "r"}, Within: time.Minute})
		time.Sleep(3 * time.Minute)
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(time.Minute)
		w.wantLines("a", "ask", "ask again", "re q", "re r")
	})
}

// The answer is given long after the parking, behind more mail than one delivery holds, and waits for hours.
func TestAnswerFarBehindParkedMailKeepsItsPlace(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("vessel", note{Line: "poison", Tell: "a", Then: &note{Line: "first", Panic: true}}).err)
		for i := range 300 {
			w.Must(w.send("vessel", note{Line: fmt.Sprint(i), Tell: "a", Then: &note{Refuse: true}}).err)
		}
		time.Sleep(time.Minute)
		w.run("a", "ask", errand{Ask: "vessel", Query: note{Line: "q"}, Within: 200 * time.Millisecond})
		time.Sleep(time.Second)
		for range 3 { // more than two hours by the timers' clock
			w.skew.Add(int64(25 * time.Minute))
			time.Sleep(21 * time.Minute)
		}
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(time.Minute)
		w.wantLines("a", "ask", "first", "re q")
	})
}

// Nothing more comes from the answer's sender, as after a forced recovery that has lost it.
func TestTimeoutComesIfAnAnswerBehindParkedMailIsLost(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("vessel", note{Line: "poison", Tell: "a", Then: &note{Panic: true}}).err)
		w.run("a", "ask", errand{Ask: "vessel", Query: note{Line: "q"}, Within: time.Minute})
		time.Sleep(2 * time.Minute)
		w.wantLines("a", "ask")
		w.intercept.Store(new(host.DeliverFunc(func(_ *host.Delivery, done func(host.Receipt)) { done(host.Receipt{}) })))
		w.skew.Store(int64(time.Hour))
		time.Sleep(time.Minute)
		w.wantLines("a", "ask", "no answer came in time")
	})
}

// The mail ahead is not yet parked, and its back-off is longer than the time-outs. It must still be tried, and no more often for them.
func TestAnswersBehindFailingMailKeepTheirPlaces(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("vessel", note{Line: "poison", Tell: "a", Then: &note{Line: "first", Panic: true}}).err)
		time.Sleep(4 * time.Second)
		var asks, answers []string
		for i := range 100 {
			asks, answers = append(asks, fmt.Sprint(i)), append(answers, fmt.Sprint("re ", i))
			w.run("a", asks[i], errand{Ask: "vessel", Query: note{Line: asks[i]}, Within: 200 * time.Millisecond})
			time.Sleep(300 * time.Millisecond)
		}
		if tries := w.node.Metric("keelhaul_host_handler_failures_total"); tries > 20 || w.node.Metric("keelhaul_host_parked") != 1 {
			t.Errorf("after %v tries, the mail is not parked, or was tried too often", tries)
		}
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(time.Minute)
		w.wantLines("a", slices.Concat(asks, []string{"first"}, answers)...)
	})
}

// More routes have failed than the relay has memory for, so it forgets most of them between their tries.
func TestBugAnswerBehindManyParkedTimesOut(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.withScarceMemory()
		const askers = 40
		w.tellAll("poison", note{Line: "first", Panic: true}, func(i int) (string, string) { return fmt.Sprint("shop", i), fmt.Sprint(i) })
		time.Sleep(30 * time.Second)
		for i := manyRoutes - askers; i < manyRoutes; i++ {
			shop := fmt.Sprint("shop", i)
			for range 5 * (i % 2) { // then no delivery has the answer itself
				w.tell(shop, fmt.Sprint(i), note{Refuse: true, Padding: strings.Repeat("x", 16<<10)})
			}
			w.run(fmt.Sprint(i), "ask", errand{Ask: actor.Key[diary](shop), Query: note{Line: "q"}, Within: 2 * time.Second})
		}
		time.Sleep(10 * time.Second)
		w.mended = true
		w.moveTo(w.Nodes[2])
		time.Sleep(20 * time.Second)
		for i := manyRoutes - askers; i < manyRoutes; i++ {
			w.wantLines(fmt.Sprint(i), "ask", "first", "re q")
		}
	})
}

// The answers come at once, and their sequel panics. The time-outs are due before or after they are parked, and the fix comes later still.
func TestBugParkedAnswerLosesToTimeout(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const askers = 20
		for i := range askers {
			vessel := actor.Key[diary](fmt.Sprint("vessel", i))
			w.run(fmt.Sprint(i), "ask", errand{Ask: vessel, Query: note{Line: "q"}, Within: time.Duration(2+2*i) * time.Second, Sequel: sequel{Panic: true}})
		}
		time.Sleep(2 * time.Minute)
		w.wantParked(askers)
		w.mended = true
		w.moveTo(w.Nodes[1])
		time.Sleep(time.Minute)
		for i := range askers {
			w.wantLines(fmt.Sprint(i), "ask", "re q")
		}
		w.wantParked(0)
	})
}
