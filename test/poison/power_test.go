package poison_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/fatal"
)

func TestALossOfPowerMakesNoNodeForgetAWarning(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		w.supervising(20*time.Second, func() { w.want(500, fatal.Report)(w.send("a", "1", Do{"die"})) })
		for _, n := range w.Nodes {
			n.PowerOff()
		}
		for _, n := range w.Nodes {
			n.Start()
		}
		if deaths := w.supervising(20*time.Second, func() { w.want(500, fatal.Report)(w.send("a", "1", Do{"die"})) }); deaths > 0 {
			t.Errorf("%d more deaths", deaths)
		}
	})
}

// The journal knows that a parked message is deadly, although every node has forgotten.
func TestAParkedCrashKillsNoNodeThatHasForgottenIt(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		w.supervising(20*time.Second, func() { w.want(200, "")(w.send("a", "1", Later{By: "timer", Bug: "die"})) })
		for _, n := range w.Nodes {
			n.PowerOff()
			w.Must(n.FS.Remove(n.FS.PathJoin(n.Config.Data, "incidents")))
		}
		for _, n := range w.Nodes {
			n.Start()
		}
		if deaths := w.Supervise(20 * time.Second); deaths > 0 || len(w.parked()) != 1 {
			t.Errorf("%d deaths, and parked: %+v", deaths, w.parked())
		}
	})
}

// Each node that the message kills loses its power before it starts again.
func TestALossOfPowerHidesNoDeath(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		deaths := 0
		for range 6 {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, w.Nodes[0].URL+"/v1/actors/box/a/do", strings.NewReader(`{"Bug": "die"}`))
			request.Header.Set("Idempotency-Key", "1")
			if response, err := w.HTTP.Do(request); err == nil {
				response.Body.Close()
			}
			cancel()
			for _, n := range w.Nodes {
				if n.Died() {
					deaths++
					n.PowerOff()
					n.Start()
				}
			}
			time.Sleep(20 * time.Second)
		}
		if deaths > 2 {
			t.Errorf("one message has killed %d times among three replicas", deaths)
		}
	})
}
