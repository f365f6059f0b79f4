package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

type (
	cellar struct{}
	// cask takes as long to read as caskTime says.
	cask        struct{}
	stockCellar struct{ End bool }
)

const casks actor.Collection[cellar, string, cask] = "casks"

var caskTime atomic.Int64

func (cask) MarshalText() ([]byte, error) { return []byte("oak"), nil }

func (*cask) UnmarshalText([]byte) error {
	time.Sleep(time.Duration(caskTime.Load()))
	return nil
}

func (m stockCellar) Apply(t *actor.Turn[cellar]) error {
	if m.End {
		t.End()
	}
	for i := 0; i < 5000 && !m.End; i++ {
		casks.Put(t, fmt.Sprint(i), cask{})
	}
	return nil
}

func TestEndMayJudgeItemsForLongerThanATurn(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moreTypes = []actor.Definition{actor.Define("cellar", actor.On[stockCellar]("stock"), actor.Holds(casks))}
		w.moveTo(w.Nodes[1])
		send := func(body string) {
			answered := make(chan error, 1)
			s := &api.Send{Type: "cellar", Key: "a", Message: "stock", ID: body, Body: []byte(body)}
			w.host.Load().Send(s, 1, time.Now().Add(time.Minute), func(_ api.Ack, err error) { answered <- err })
			w.Must(<-answered)
		}
		send(`{}`)
		caskTime.Store(int64(2 * time.Millisecond))
		defer caskTime.Store(0)
		began := time.Now()
		if send(`{"End":true}`); time.Since(began) < 10*time.Second {
			t.Errorf("not every item was read in %v", time.Since(began))
		}
	})
}
