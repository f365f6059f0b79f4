//go:build openbugs

package poison_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"
)

// Its client sends a fatal message to its host, and tries again only when the death has lapsed.
func TestBugRareDeathsRepeat(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		deaths := 0
		for range 3 {
			request, _ := http.NewRequest(http.MethodPost, w.hostOf("a").URL+"/v1/actors/box/a/do", strings.NewReader(`{"Bug": "die"}`))
			request.Header.Set("Idempotency-Key", "1")
			if response, err := w.HTTP.Do(request); err == nil {
				response.Body.Close()
			}
			deaths += w.Supervise(62 * time.Minute)
		}
		if deaths > 2 {
			t.Errorf("one message has killed %d times among three replicas", deaths)
		}
	})
}

// Each node that the message kills loses its power before it starts again.
func TestBugUntoldDeathRepeats(t *testing.T) {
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
