package host_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A failure that is settled takes an aside and no turn. Replicas write the large state again all the same, so it puts the shard behind.
func TestBugAsidesInNoAccount(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		const actors = 2
		for i := range actors {
			w.Must(w.send(fmt.Sprint(i), note{Line: "x", Repeat: 600 << 10}).err)
		}
		for _, n := range w.Nodes {
			n.DelaySyncs(time.Second)
			defer n.DelaySyncs(0)
		}
		h := w.host.Load()
		for round, token := range []string{"heavy", "next"} {
			var all sync.WaitGroup
			for i := range actors {
				all.Add(1)
				h.Send(&api.Send{
					Type: "diary", Key: fmt.Sprint(i), Message: "note", ID: token, Body: []byte(`{"Panic": true}`),
					Caller: api.Caller{Token: token}, Attempt: api.Attempt{Sender: token, Number: 1, Settle: true},
				}, uint64((round+1)<<16+i), time.Now().Add(time.Minute), func(_ api.Ack, err error) {
					defer all.Done()
					if failure, ok := err.(*api.Error); !ok || !failure.Settled {
						t.Errorf("the failure is not settled: %v", err)
					}
				})
			}
			time.Sleep(700 * time.Millisecond)
			for _, who := range []string{"heavy", "next"} {
				if delay := h.CommitDelay(0, api.Caller{Token: who}); (delay > 0) != (who == token) {
					t.Errorf("while the asides of %q wait, %q answers for %v", token, who, delay)
				}
			}
			all.Wait()
		}
	})
}
