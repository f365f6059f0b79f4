package journal

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func randomActor(s *Activator, r *rand.Rand, key int) *Actor {
	some := func(size int) []byte { return fmt.Appendf(nil, "%*d", size, r.Uint64()) }
	whole := app.Value{Fields: some(r.IntN(maxPacked / 4)), Schema: []byte(strings.Repeat("s", 1+r.IntN(40)))}.Bytes()
	a := &Actor{
		s: s, Name: NameOf(ident.Actor{Type: "shipment", Key: fmt.Sprint(key)}),
		activation: r.Uint64(), follows: r.Uint64(), position: ident.Position(r.Uint64()), readAt: r.Uint64(),
		state:  app.State{Version: r.Uint32(), Data: [][]byte{nil, {}, some(r.IntN(maxPacked / 2)), whole, app.Part(whole, some(16))}[r.IntN(5)]},
		names:  names{hashes: [][]byte{nil, some(2 * maxNames)}[r.IntN(2)], all: r.IntN(2) == 0, grown: r.IntN(2) == 0},
		parted: r.IntN(2) == 0, timerless: r.IntN(2) == 0,
		bars: bars{searches: uint8(r.IntN(surveyBarsAfter + 1)), none: r.IntN(2) == 0},
	}
	if a.timerless {
		for range r.IntN(4) {
			order := a.TimerOrder()
			order.list = append(order.list, dueName{r.Int64(), string(some(r.IntN(200)))})
		}
	}
	return a
}

func TestPackedActorComesBackOnceAndAsItWasLastPacked(t *testing.T) {
	for budget, roomy := range map[int64]bool{4 * packedChunk: false, 1 << 30: true} {
		s, r := &Activator{access: access{Reader: &Reader{schemas: new(schemas)}}}, rand.New(rand.NewPCG(1, 2))
		latest, found, forgotten := map[int]*Actor{}, 0, 0
		for range 10_000 {
			key := r.IntN(500)
			next := randomActor(s, r, key)
			unpacked := make([]*Actor, 2)
			s.Unpack([]Name{NameOf(ident.Actor{Type: "other", Key: "key"}), next.Name}, unpacked)
			switch got, want := unpacked[1], latest[key]; {
			case unpacked[0] != nil:
				t.Fatalf("unpacked %+v, which was never packed", unpacked[0])
			case got == nil && want != nil:
				forgotten++
			case !reflect.DeepEqual(got, want):
				t.Fatalf("unpacked %+v, want %+v", got, want)
			case got != nil:
				found++
			}
			if delete(latest, key); r.IntN(4) > 0 { // or else it has had a turn, and is dropped
				s.Pack([]*Actor{next})
				latest[key] = next
			}
			if s.FitPacked(budget); int64(len(s.packed.chunks)*packedChunk) > budget {
				t.Fatalf("%d chunks are kept in %d bytes", len(s.packed.chunks), budget)
			}
		}
		if found < 1000 || (forgotten == 0) != roomy {
			t.Errorf("in %d bytes, %d were found and %d forgotten", budget, found, forgotten)
		}
		if s.FitPacked(0); s.packed.index.slots != nil {
			t.Error("an empty cache keeps its index")
		}
	}
}
