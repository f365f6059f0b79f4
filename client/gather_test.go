package client_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

// A backlog makes batches that are sorted, with several messages of each actor. Each message
// must get its own answer, which differs from those of its neighbours in a batch, and keep its order.
func TestSortedBatchesKeepOrderAndAnswers(t *testing.T) {
	for seed := range uint64(4) {
		inWorld(t, client.Config{}, func(w *world) {
			w.warm()
			cluster, random := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
			w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
				if s.ID[0] == '!' {
					return scripted(api.CodeInvalid)
				} else if cluster.IntN(100) == 0 {
					return scripted(api.CodeOverloaded)
				}
				return nil
			}})
			lines := map[string][]*sent{}
			for i := range 2000 {
				key, id := "box-"+strconv.Itoa(random.IntN(100)), strconv.Itoa(i)
				if random.IntN(100) == 0 {
					id = "!" + id
				}
				lines[key] = append(lines[key], w.send(w.Context(), key, id, client.InOrderNew))
			}
			if err := w.c.Flush(w.Context()); err != nil {
				w.Fatal(err)
			}
			time.Sleep(time.Minute) // for any stray copy to land
			for key, line := range lines {
				var want []string
				for _, s := range line {
					if s.wait(); (s.err != nil) != (s.id[0] == '!') {
						w.Fatalf("message %s got %v", s.id, s.err)
					} else if s.err != nil {
						continue
					}
					if want = append(want, s.id); int(s.ack.Position) != len(want) {
						w.Fatalf("message %s is number %d of %s, and got position %d", s.id, len(want), key, s.ack.Position)
					}
				}
				w.wantTurns(key, want...)
			}
		})
	}
}
