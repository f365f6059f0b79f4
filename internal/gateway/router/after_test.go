package router_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type sleeper struct{}

type nap struct{ Padding string }

func (nap) Apply(*actor.Turn[sleeper]) error {
	time.Sleep(10 * time.Millisecond)
	return nil
}

func TestASendIsNotHeldForAPredecessorThatMayHaveBeenRefused(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("sleeper", actor.On[nap]("nap"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 16`)
		post := func(via *memcluster.Node, sends ...string) (answer string, took time.Duration) {
			began := time.Now()
			response, err := c.HTTP.Post(via.URL+"/v1/batch", "application/json", strings.NewReader(`{"sends": [`+strings.Join(sends, ",")+`]}`))
			c.Must(err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			c.Must(err)
			return string(body), time.Since(began)
		}
		send := func(key, id, after string, bytes int) string {
			return fmt.Sprintf(`{"type": "sleeper", "key": %q, "message": "nap", "id": %q, "after": %q, "body": {"Padding": %q}}`, key, id, after, strings.Repeat("x", bytes))
		}
		orphan := func(via *memcluster.Node, key string, least, most time.Duration) {
			if answer, took := post(via, send(key, "orphan", "missing", 0)); !strings.Contains(answer, "predecessor_missing") || took < least || took > most {
				t.Errorf("after %v, %s had %s", took, key, answer)
			}
		}

		var overfull []string // more than one mailbox may hold
		for i := range 8 {
			overfull = append(overfull, send("busy", fmt.Sprint(i), "", 700<<10))
		}
		if answer, _ := post(c.Nodes[0], overfull...); !strings.Contains(answer, fmt.Sprint(http.StatusTooManyRequests)) {
			t.Fatalf("nothing was refused: %s", answer)
		}
		var orphans sync.WaitGroup
		for _, via := range c.Nodes { // the host knows, whichever way they come
			orphans.Go(func() { orphan(via, "busy", 0, 300*time.Millisecond) })
		}
		for i := range 20 { // and the gateway tells every host
			orphans.Go(func() { orphan(c.Nodes[0], fmt.Sprint(i), 0, 300*time.Millisecond) })
		}
		orphans.Wait()

		time.Sleep(time.Second)
		orphan(c.Nodes[0], "busy", 4*time.Second, 5*time.Second)
	})
}
