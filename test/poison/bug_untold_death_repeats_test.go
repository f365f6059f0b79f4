//go:build openbugs

package poison_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memcluster"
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

// The shard goes back to the first victim while the call, which ignores its context, is still under way on the second.
func TestBugSlowDeathOutlastsAHandover(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		services, err := actor.Services(Outside.Provide(func(context.Context, string, Bug) (string, error) {
			time.Sleep(20 * time.Second)
			fatal.Die()
			return "", nil
		}, actor.Limits{Timeout: time.Minute}))
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		c.Mortal = true
		c.Found(3, `"shards": 3`)
		w := world{c, t}
		send := func() { w.want(200, "")(w.send("a", "1", Later{By: "call"})) }
		if deaths := w.supervising(3*time.Minute, send); deaths > 2 {
			t.Errorf("one message has killed %d times among three replicas", deaths)
		}
	})
}
