package roundtrip_test

// The host keeps a copy of what MarshalBinary returns, so the type may use its buffer again. Otherwise a turn
// would overwrite the state that it began from, or another actor's, and the journal would see no change to save.

import (
	"encoding/binary"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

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
