package host_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// No caller has 64 KiB unsaved, but together they put the shard behind. Once that is saved, a light caller is spared again.
func TestManyLightCallersAnswerForTheDisksTogether(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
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

// A turn that leaves a large state as it is adds little to the log. But replicas write that state again, so it puts the shard behind.
func TestCallerAnswersForTheLargeStatesThatItsTurnsKeep(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		const actors = 8
		for i := range actors {
			w.Must(w.send(fmt.Sprint(i), note{Line: "x", Repeat: 600 << 10}).err)
		}
		for _, n := range w.Nodes {
			n.DelaySyncs(time.Second)
			defer n.DelaySyncs(0)
		}
		h, heavy := w.host.Load(), api.Caller{Token: "heavy"}
		var all sync.WaitGroup
		for i := range actors {
			all.Add(1)
			h.Send(&api.Send{Type: "diary", Key: fmt.Sprint(i), Message: "note", ID: "refused", Body: []byte(`{"Refuse": true}`), Caller: heavy},
				uint64(1<<16+i), time.Now().Add(time.Minute), func(api.Ack, error) { all.Done() })
		}
		time.Sleep(700 * time.Millisecond)
		if own, other := h.CommitDelay(0, heavy), h.CommitDelay(0, api.Caller{Token: "other"}); own == 0 || other > 0 {
			t.Errorf("it answers for %v, and another caller for %v", own, other)
		}
		all.Wait()
	})
}
