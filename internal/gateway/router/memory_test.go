package router_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Once a request has had its answer, only its sends that are still in a mailbox are counted against the node's memory.
func TestASendInAMailboxKeepsNoOtherOfItsBatch(t *testing.T) {
	t.Run("with the heap to itself", sendsOutlastTheirBatches)
}

func sendsOutlastTheirBatches(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("sleeper", actor.On[doze]("doze"), actor.On[nap]("nap"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		post := func(timeoutMs string, sends ...api.Send) (answer api.BatchResults) {
			body, _ := json.Marshal(api.Batch{Sends: sends})
			request, _ := http.NewRequest(http.MethodPost, c.Nodes[0].URL+"/v1/batch", bytes.NewReader(body))
			request.Header.Set(api.HeaderTimeout, timeoutMs)
			response, err := c.HTTP.Do(request)
			c.Must(err)
			defer response.Body.Close()
			c.Must(json.NewDecoder(response.Body).Decode(&answer))
			return answer
		}
		heap := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.GC() // for what the pools had
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		slow := func(id int) api.Send {
			return api.Send{Type: "sleeper", Key: "slow", Message: "doze", ID: fmt.Sprint(id), Body: []byte(`{"Ms": 500}`)}
		}

		// The large ones are repeats, so that the disk does not grow. One shares the slow send's task, and one does not.
		const batches, size = 30, 512 << 10
		large := api.Send{Type: "sleeper", Key: "quick", Message: "nap", ID: "1", Body: fmt.Appendf(nil, `{"Padding": %q}`, strings.Repeat("x", size))}
		post("5000", large)
		var backlog []api.Send
		for id := range 20 {
			backlog = append(backlog, slow(id))
		}
		var patient sync.WaitGroup
		defer patient.Wait()
		patient.Go(func() { post("20000", backlog...) })
		time.Sleep(time.Second)

		before := heap()
		for i := range batches {
			if r := post("200", slow(len(backlog)+i), large, large).Results; r[0].Err == nil || r[1].Err != nil || r[2].Err != nil {
				t.Fatalf("the results are %+v", r)
			}
		}
		if grown := heap() - before; grown > batches*size/4 {
			t.Errorf("%d small sends keep %d KiB", batches, grown>>10)
		}
	})
}
