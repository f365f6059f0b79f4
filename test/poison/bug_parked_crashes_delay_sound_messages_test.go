package poison_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// Each crash takes a second, as it does in a program that is slow to start. The parked timers are retried after five minutes.
func TestBugParkedCrashesDelaySoundMessages(t *testing.T) {
	const parked = 40
	play(t, 1, func(t *testing.T, w world) {
		for i := range parked {
			w.want(200, "")(w.send(fmt.Sprint(i), "1", Later{"timer", "die slowly", 5 * time.Second}))
		}
		if w.Supervise(4 * time.Minute); len(w.parked()) != parked {
			t.Fatalf("%d are parked", len(w.parked()))
		}
		var sends sync.WaitGroup
		for i := range 120 {
			for key, m := range map[string]any{fmt.Sprint(i % parked): Do{}, fmt.Sprint("sound", i): Later{By: "timer"}} {
				sends.Go(func() {
					began := time.Now()
					w.want(200, "")(w.send(key, fmt.Sprint("id", i), m))
					for w.box(key).Done == 0 {
						time.Sleep(500 * time.Millisecond)
					}
					if took := time.Since(began); took > 5*time.Second {
						t.Errorf("a sound message for %s took %v", key, took)
					}
				})
			}
			time.Sleep(time.Second)
		}
		sends.Wait()
		for _, p := range w.parked() {
			if p.Tries < 2 {
				t.Errorf("%s was not retried", p.Actor)
			}
		}
	})
}
