package roundtrip_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The host keeps a copy of what MarshalBinary returns, so the type may use its buffer again. Otherwise a turn
// would overwrite the state that it began from, or another actor's, and the journal would see no change to save.

type till struct{ Cents uint64 }

// tillBuffer stands for a pool of buffers. The test's turns do not overlap.
var tillBuffer struct {
	sync.Mutex
	bytes [8]byte
}

func init() { actor.ByMethods[till]("cents") }

func (s *till) MarshalBinary() ([]byte, error) {
	tillBuffer.Lock()
	defer tillBuffer.Unlock()
	return binary.BigEndian.AppendUint64(tillBuffer.bytes[:0], s.Cents), nil
}

func (s *till) UnmarshalBinary(data []byte) error {
	s.Cents = binary.BigEndian.Uint64(data)
	return nil
}

type ringUp struct{ Cents uint64 }

func (m ringUp) Apply(t *actor.Turn[till]) error { t.State.Cents += m.Cents; return nil }

func TestBugBinaryStateSharesBuffer(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("till", actor.On[ringUp]("ring_up"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		c.Must(client.Send(t.Context(), c.Client, "1", "a", ringUp{100}))
		c.Must(client.Send(t.Context(), c.Client, "1", "b", ringUp{7}))
		c.Must(client.Send(t.Context(), c.Client, "2", "a", ringUp{100}))
		c.Must(client.Send(t.Context(), c.Client, "2", "b", ringUp{7}))
		for key, want := range map[actor.Key[till]]uint64{"a": 200, "b": 14} {
			got, err := client.Read(t.Context(), c.Client, key)
			if c.Must(err); got.Cents != want {
				t.Errorf("till %s had %d cents acknowledged, and a read gives %d", key, want, got.Cents)
			}
		}
	})
}

// A marshaler may add a figure for readers from the clock. That it writes another figure
// later is no loss, and the actor goes on answering.

type berth struct{ Arrived time.Time }

func init() { actor.ByFields[berth]() }

func (b berth) MarshalJSON() ([]byte, error) {
	type plain berth
	return json.Marshal(struct {
		plain
		HoursInPort int
	}{plain(b), int(time.Since(b.Arrived).Hours())})
}

func (b *berth) UnmarshalJSON(data []byte) error {
	type plain berth
	return json.Unmarshal(data, (*plain)(b))
}

type arrive struct{}

func (arrive) Apply(t *actor.Turn[berth]) error { t.State.Arrived = t.Now(); return nil }

func TestBugMarshalerWithClock(t *testing.T) {
	berths := actor.Define("berth", actor.On[arrive]("arrive"))
	if _, err := actor.Registry(berths); err != nil {
		t.Fatalf("the type is refused at start-up: %v", err)
	}
	memcluster.Run(t, []actor.Definition{berths}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		if err := client.Send(t.Context(), c.Client, "1", "b", arrive{}); err != nil {
			t.Fatalf("the turn is not acknowledged: %v", err)
		}
		time.Sleep(61 * time.Minute)
		if status, body := c.Nodes[0].Get("/v1/actors/berth/b"); status != 200 {
			t.Errorf("an hour after it was acknowledged, a read of the state gets %s", body)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := client.Send(ctx, c.Client, "2", "b", arrive{}); err != nil {
			t.Errorf("and a send gets %v", err)
		}
	})
}

// An unmarshaler may keep the slice that it is given, which is never the host's own. Otherwise the handler would
// edit the state that its turn began from: an acknowledged change would be lost, and a refused one saved.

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
