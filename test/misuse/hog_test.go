package misuse_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

func post(c *memcluster.Cluster, path, body string, header ...string) (int, string) {
	r, _ := http.NewRequest("POST", c.Nodes[0].URL+path, strings.NewReader(body))
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	response, err := c.HTTP.Do(r)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(answer)
}

func bystander(t *testing.T, c *memcluster.Cluster, every time.Duration) {
	for i := range 4 {
		time.Sleep(every)
		if status, body := post(c, "/v1/actors/alarm/other/set", "{}", "Idempotency-Key", fmt.Sprint(i)); status != 200 {
			t.Errorf("after %v: %s", time.Duration(i+1)*every, body)
		}
	}
	time.Sleep(6 * time.Minute)
}

// A batch's padding must not stay claimed while its one send waits for a predecessor that never comes.
func TestWaitingBatchesKeepNobodyOut(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		n := 0
		for size := 15 << 20; size >= 64; size /= 2 {
			for range 4 {
				n++
				go post(c, "/v1/batch", fmt.Sprintf(`{"sends":[{"type":"alarm","key":"a","message":"set","id":"%d","after":"never","body":{}}]}%s`, n, strings.Repeat(" ", size)), "Keelhaul-Timeout-Ms", "300000")
				time.Sleep(1100 * time.Millisecond)
			}
		}
		bystander(t, c, 30*time.Second)
	})
}

// Clients' messages for one slow actor must not take all that the gateway or the host admits.
func TestBacklogOfOneSlowActorKeepsNobodyOut(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Add().Config.Memory = 768 << 20
		c.Found(1, `"shards": 1`)
		body := fmt.Sprintf(`{"Takes":1900000000,"Pad":%q}`, strings.Repeat("x", 1<<20-100))
		go func() {
			for i := range 400 {
				go post(c, "/v1/actors/alarm/slow/ring", body, "Idempotency-Key", fmt.Sprint(i), "Keelhaul-Timeout-Ms", "300000")
				time.Sleep(100 * time.Millisecond)
			}
		}()
		bystander(t, c, 9*time.Second)
	})
}

// Unlike padding, bodies must be kept while they wait.
func TestWaitingBodiesKeepNobodyOut(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		n := 0
		for size := 1<<20 - 100; size >= 64; size /= 2 {
			for range 40 {
				n++
				go post(c, "/v1/batch", fmt.Sprintf(`{"sends":[{"type":"alarm","key":"%d","message":"ring","id":"a","after":"never","body":{"Pad":%q}}]}`, n, strings.Repeat("x", size)), "Keelhaul-Timeout-Ms", "300000")
				time.Sleep(10 * time.Millisecond)
			}
		}
		go post(c, "/v1/actors/alarm/ordered/set", "{}", "Idempotency-Key", "second", "Keelhaul-After", "first")
		time.Sleep(time.Second)
		post(c, "/v1/actors/alarm/ordered/set", "{}", "Idempotency-Key", "first")
		time.Sleep(time.Second)
		if _, state := c.Nodes[0].Get("/v1/actors/alarm/ordered"); !strings.Contains(state, `"position":2`) {
			t.Errorf("another caller's message could not wait for its predecessor: %s", state)
		}
		bystander(t, c, 30*time.Second)
	})
}
