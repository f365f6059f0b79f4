package host_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type filing struct{}

const filedPapers actor.Collection[filing, string, string] = "papers"

// refile gives the first papers a size, or with none deletes them. It also sets or cancels timers.
type refile struct {
	Papers, Bytes, Set, Cancel int
	Names                      string // stands for a list of what is to go
}

func (m refile) Apply(t *actor.Turn[filing]) error {
	for i := range m.Papers {
		if m.Bytes == 0 {
			filedPapers.Delete(t, fmt.Sprint(i))
		} else {
			filedPapers.Put(t, fmt.Sprint(i), strings.Repeat("x", m.Bytes))
		}
	}
	for i := range m.Set {
		t.SetTimer(fmt.Sprint(i), time.Hour, refile{})
	}
	for i := range m.Cancel {
		t.CancelTimer(fmt.Sprint(i))
	}
	return nil
}

func TestBugFullDisksHoldTurnsThatDelete(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("filing", actor.On[refile]("refile"), actor.Holds(filedPapers))}, func(t *testing.T, c *memcluster.Cluster) {
		disk := limitDisk(c.Add(), 100<<30)
		c.Found(1, `"shards": 1`)
		expect := func(want int, body string) {
			t.Helper()
			request := post(t.Context(), c.Nodes[0].URL+"/v1/actors/filing/a/refile", body)
			request.Header.Set("Idempotency-Key", fmt.Sprintf("%d %.60s", want, body))
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%.60s got %d, want %d", body, response.StatusCode, want)
			}
		}
		expect(http.StatusOK, `{"Papers": 10, "Bytes": 9000, "Set": 100}`)
		leave(200<<20, disk)
		expect(http.StatusTooManyRequests, `{"Papers": 11, "Bytes": 9000}`)
		expect(http.StatusTooManyRequests, `{"Papers": 1, "Bytes": 9000}`)
		expect(http.StatusOK, `{"Papers": 1, "Bytes": 1}`)
		expect(http.StatusOK, `{"Papers": 1}`)
		expect(http.StatusOK, `{"Papers": 9}`)
		expect(http.StatusOK, `{"Cancel": 100, "Names": "`+noise(6000)+`"}`)
		expect(http.StatusTooManyRequests, `{"Cancel": 101}`) // none is set
	})
}
