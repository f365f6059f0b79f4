package host_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
)

// No caller has 64 KiB unsaved, but together they put the shard behind. Once that is saved, a light caller is spared again.
func TestManyLightCallersAnswerForTheDisksTogether(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		h := w.host.Load()
		for _, n := range w.Nodes {
			n.DelaySyncs(time.Second)
			defer n.DelaySyncs(0)
		}
		for round, tokens := range []int{32, 1} {
			var all sync.WaitGroup
			for i := range 32 {
				all.Add(1)
				h.Send(&api.Send{
					Type: "diary", Key: fmt.Sprint(round, "-", i), Message: "note", ID: "1",
					Body: []byte(`{"Line": "x", "Repeat": 50000}`), Caller: api.Caller{Token: fmt.Sprint(i % tokens)},
				}, uint64(round<<8+i+1), time.Now().Add(time.Minute), func(_ api.Ack, err error) {
					defer all.Done()
					if err != nil {
						t.Error(err)
					}
				})
			}
			time.Sleep(700 * time.Millisecond)
			own, other := h.CommitDelay(0, api.Caller{Token: "0"}), h.CommitDelay(0, api.Caller{Token: "other"})
			if own == 0 || (other > 0) != (tokens > 1) {
				t.Errorf("with %d tokens, one of them answers for %v, and another for %v", tokens, own, other)
			}
			all.Wait()
		}
	})
}
