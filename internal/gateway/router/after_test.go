package router_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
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

// Each large send is a task of its own, so its refusal is known before the next is handed on.
func TestSuccessorsInABatchShareARefusalAtOnce(t *testing.T) {
	var refusals atomic.Int32
	for first := 0; first < 700<<10; first += 60 << 10 { // with some of these, the mailbox still has room for a small send
		t.Run(fmt.Sprint(first), func(t *testing.T) { refuseAPredecessor(t, first, &refusals) })
	}
	t.Cleanup(func() { // as the cases run in parallel
		if refusals.Load() == 0 {
			t.Error("the story failed: no predecessor was refused")
		}
	})
}

func refuseAPredecessor(t *testing.T, first int, refusals *atomic.Int32) {
	memcluster.Run(t, []actor.Definition{actor.Define("sleeper", actor.On[nap]("nap"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		var batch api.Batch
		add := func(key, id, after string, bytes int) {
			body := fmt.Appendf(nil, `{"Padding": %q}`, strings.Repeat("x", bytes))
			batch.Sends = append(batch.Sends, api.Send{Type: "sleeper", Key: key, Message: "nap", ID: id, After: after, Body: body})
		}
		add("another", "7", "", 0)
		add("busy", "first", "", first)
		for i := range 8 { // more than one mailbox may hold
			add("busy", fmt.Sprint(i), "", 700<<10)
		}
		add("busy", "8", "7", 0)
		add("another", "8", "7", 0)
		add("busy", "9", "8", 0)
		body, err := json.Marshal(batch)
		c.Must(err)
		response, err := c.HTTP.Post(c.Nodes[0].URL+"/v1/batch", "application/json", bytes.NewReader(body))
		c.Must(err)
		defer response.Body.Close()
		var answer struct{ Results []struct{ Status int } }
		c.Must(json.NewDecoder(response.Body).Decode(&answer))
		if answer.Results[9].Status == http.StatusOK {
			t.Log("the actor made room in time, so the predecessor was not refused")
			return
		}
		refusals.Add(1)
		if got := fmt.Sprint(answer.Results[9:]); got != "[{429} {429} {200} {429}]" {
			t.Errorf("the last results are %s", got)
		}
	})
}
