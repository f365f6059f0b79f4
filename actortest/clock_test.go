package actortest_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

// millis keeps less of a time than a node's clock has.
type millis struct{ At time.Time }

func init() { actor.ByMethods[millis]("millis") }

func (m millis) MarshalBinary() ([]byte, error) {
	return binary.AppendVarint(nil, m.At.UnixMilli()), nil
}

func (m *millis) UnmarshalBinary(b []byte) error {
	ms, _ := binary.Varint(b)
	m.At = time.UnixMilli(ms).UTC()
	return nil
}

type stamp struct{ Careful bool }

func (s stamp) Apply(t *actor.Turn[millis]) error {
	if t.State.At = t.Now(); s.Careful {
		t.State.At = t.Now().UTC().Truncate(time.Millisecond)
	}
	return nil
}

type days struct{ Fees map[time.Time]int }

type tally struct{ Careful bool }

func (m tally) Apply(t *actor.Turn[days]) error {
	day := t.Now().Truncate(24 * time.Hour)
	if m.Careful {
		day = day.UTC()
	}
	t.State.Fees = map[time.Time]int{day: 1}
	return nil
}

// fatal ends the call that fails a test, and not the test.
type fatal struct{ testing.TB }

func (f fatal) Fatalf(string, ...any) { panic(f) }

func TestBugActortestClockPassesWhatNodesFail(t *testing.T) {
	fails := func(send func(*actortest.World)) (failed bool) {
		defer func() { _, failed = recover().(fatal) }()
		send(actortest.New(fatal{t}, actor.Define("gate", actor.On[stamp]("stamp")), actor.Define("ledger", actor.On[tally]("tally"))))
		return false
	}
	for _, careful := range []bool{false, true} {
		coarse := fails(func(w *actortest.World) { actortest.Send(w, actor.Key[millis]("a"), stamp{careful}) })
		keyed := fails(func(w *actortest.World) { actortest.Send(w, actor.Key[days]("a"), tally{careful}) })
		if coarse == careful || keyed == careful {
			t.Errorf("careful: %v; a coarse time fails: %v; a time as a key fails: %v", careful, coarse, keyed)
		}
	}
}
