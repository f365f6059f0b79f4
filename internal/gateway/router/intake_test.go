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
	"github.com/keelhaul/keelhaul/test/memnet"
)

type doze struct{ Ms int }

func (d doze) Apply(*actor.Turn[sleeper]) error {
	time.Sleep(time.Duration(d.Ms) * time.Millisecond)
	return nil
}

// At the host's own gateway a batch is cut into tasks. From another its sends come singly, and are joined.
func TestSendsThatShareATaskAreAnsweredApart(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("sleeper", actor.On[doze]("doze"), actor.On[blink]("blink"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		for _, via := range c.Nodes {
			time.Sleep(5 * time.Second)
			var batch api.Batch
			for i := range 600 {
				batch.Sends = append(batch.Sends, api.Send{Type: "sleeper", Key: fmt.Sprint(i), Message: "blink", ID: via.URL, Body: []byte("{}")})
			}
			const slow = 300
			batch.Sends[slow].Message, batch.Sends[slow].Body = "doze", []byte(`{"Ms": 900}`)
			body, _ := json.Marshal(batch)
			request, _ := http.NewRequest(http.MethodPost, via.URL+"/v1/batch", bytes.NewReader(body))
			request.Header.Set(api.HeaderTimeout, "800")
			response, err := c.HTTP.Do(request)
			c.Must(err)
			var answer api.BatchResults
			c.Must(json.NewDecoder(response.Body).Decode(&answer))
			response.Body.Close()
			for i := range batch.Sends {
				if err := answer.Results[i].Err; (err != nil) != (i == slow) {
					t.Errorf("send %d by %s got %v", i, via.URL, err)
				}
			}
		}
		time.Sleep(time.Second)
	})
}

type blink struct{}

func (blink) Apply(*actor.Turn[sleeper]) error { return nil }

type crate struct{ Load string }

type pack struct{ Bytes int }

func (p pack) Apply(t *actor.Turn[crate]) error {
	t.State.Load = strings.Repeat("x", p.Bytes)
	return nil
}

// One caller writes more than the replicas save, and is refused for that. Another, whose few
// small turns are no part of the delay, is not: neither by the host nor by a gateway's window.
// Without keys, batches count as one caller and single sends as another.
func TestBugLightCallerRefused(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[pack]("pack"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		var ips []string
		for _, n := range c.Nodes {
			ips = append(ips, n.IP)
		}
		c.Net.Degrade(ips, ips, memnet.Conditions{Delay: 100 * time.Millisecond})
		defer c.Net.Heal()
		post := func(url, id, body string) (status int, answer string) {
			request, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
			request.Header.Set("Idempotency-Key", id)
			response, err := c.HTTP.Do(request)
			if err != nil {
				return 0, err.Error()
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return response.StatusCode, string(text)
		}

		const lightSends = 120
		var all sync.WaitGroup
		var heavyRefused, lightRefused atomic.Int32
		for i := range lightSends {
			via := c.Nodes[i%3].URL
			if i%4 == 0 {
				all.Go(func() {
					send := fmt.Sprintf(`{"sends": [{"type": "crate", "key": "large%d", "message": "pack", "id": "1", "body": {"Bytes": %d}}]}`, i, 600<<10)
					if _, answer := post(via+"/v1/batch", "1", send); strings.Contains(answer, "faster than its replicas save") {
						heavyRefused.Add(1)
					}
				})
			}
			all.Go(func() {
				if status, answer := post(fmt.Sprintf("%s/v1/actors/crate/small%d/pack", via, i), "1", `{"Bytes": 1}`); status != http.StatusOK && lightRefused.Add(1) == 1 {
					t.Log(answer)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		all.Wait()
		if heavyRefused.Load() == 0 {
			t.Error("the heavy caller was never refused for the disks")
		}
		if n := lightRefused.Load(); n > 0 {
			t.Errorf("%d of the light caller's %d sends were not served", n, lightSends)
		}
	})
}
