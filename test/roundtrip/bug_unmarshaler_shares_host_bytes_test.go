package roundtrip_test

// An unmarshaler may keep the slice that it is given, which is never the host's own. Otherwise the handler would
// edit the state that its turn began from: an acknowledged change would be lost, and a refused one saved.

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// slotMap has a letter for each slot of a vessel: '.' if it is free, 'X' if it is booked.
type slotMap []byte

func (m slotMap) MarshalText() ([]byte, error) { return m, nil }

func (m *slotMap) UnmarshalText(text []byte) error { *m = text; return nil }

type vessel struct {
	Slots slotMap
	Calls int
}

type bookSlot struct {
	Slot   int
	Refuse bool
}

func (m bookSlot) Apply(t *actor.Turn[vessel]) error {
	if len(t.State.Slots) == 0 {
		t.State.Slots = slotMap("....")
	}
	if t.State.Slots[m.Slot] = 'X'; m.Refuse {
		return errors.New("no credit")
	}
	return nil
}

type portCall struct{}

func (portCall) Apply(t *actor.Turn[vessel]) error { t.State.Calls++; return nil }

func TestBugUnmarshalerSharesHostBytes(t *testing.T) {
	vessels := actor.Define("vessel", actor.On[bookSlot]("book"), actor.On[portCall]("call"))
	memcluster.Run(t, []actor.Definition{vessels}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		slots := func(key actor.Key[vessel]) string {
			state, err := client.Read(t.Context(), c.Client, key)
			c.Must(err)
			return string(state.Slots)
		}

		c.Must(client.Send(t.Context(), c.Client, "1", "a", bookSlot{Slot: 0}))
		if err := client.Send(t.Context(), c.Client, "2", "a", bookSlot{Slot: 2}); err != nil {
			t.Logf("the turn was not acknowledged, which is allowed: %v", err)
		} else if got := slots("a"); got != "X.X." {
			t.Errorf("slots 0 and 2 were booked and acknowledged, and a read gives %q", got)
		}

		c.Must(client.Send(t.Context(), c.Client, "1", "b", bookSlot{Slot: 0}))
		if client.Send(t.Context(), c.Client, "2", "b", bookSlot{Slot: 3, Refuse: true}) == nil {
			t.Fatal("the booking was not refused")
		}
		c.Must(client.Send(t.Context(), c.Client, "3", "b", portCall{}))
		if got := slots("b"); got != "X..." {
			t.Errorf("the booking of slot 3 was refused, and a read gives %q", got)
		}
	})
}
