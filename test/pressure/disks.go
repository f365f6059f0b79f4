package pressure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

var attics = actor.Define("attic", actor.Holds(boxes), actor.ShortenRetention[attic](typeRetention),
	actor.On[hoard]("hoard"), actor.On[rummage]("rummage"), actor.On[clearOut]("clear"), actor.OnAnswer[delivered]("delivered"))

const boxes actor.Collection[attic, string, []byte] = "boxes"

// An attic keeps junk in one place.
type attic struct {
	Hoards int
	Junk   []byte
}

// Actors are cleared in the order of their places.
type place int

const (
	inFailingTimer place = iota // which is parked
	inAnswer                    // to a call, which comes when the timers are due
	inState
	inItem
	inTimer
	places
)

type (
	hoard struct {
		Place place
		Seed  uint64
		Bytes int
		DueMs int64
	}
	rummage   struct{ Junk []byte }
	delivered struct{}
	// clearOut leaves its note in the history.
	clearOut struct{ Note []byte }
)

const (
	hoarders   = 8
	hoardBytes = 48 << 10 // at most
	// refusedFor is how long a send must wait for the disks to count as full.
	refusedFor = 25 * time.Second
	// dueAfter is when all the failing timers come due, and the bank begins to answer. The disks have been full for a while by then.
	dueAfter = 90 * time.Second
	// roomWithin is how long full disks may take to let all their actors end, and then again to take sends.
	roomWithin = 5 * time.Minute
)

func (m hoard) Apply(t *actor.Turn[attic]) error {
	switch t.State.Hoards++; m.Place {
	case inState:
		t.State.Junk = junk(m.Seed, m.Bytes)
	case inItem:
		boxes.Put(t, "box", junk(m.Seed, m.Bytes))
	case inTimer:
		t.SetTimer("rummage", 24*time.Hour, rummage{junk(m.Seed, m.Bytes)})
	case inFailingTimer:
		t.SetTimerAt("rummage", time.UnixMilli(m.DueMs), rummage{junk(m.Seed, m.Bytes)})
	case inAnswer:
		actor.Call(t, bank, request{Ticket: "junk " + string(t.Key()), OpensMs: m.DueMs, Bytes: m.Bytes}, delivered{}, actor.Retry{FirstWait: 5 * time.Second, LongestWait: 5 * time.Second})
	}
	return nil
}

func (rummage) Apply(*actor.Turn[attic]) error { return actor.NotYet("nor ever") }

func (delivered) Resume(t *actor.Turn[attic], r receipt, _ error) error {
	if t.State.Junk = r.Junk; t.State.Hoards == 0 {
		t.End()
	}
	return nil
}

func (clearOut) Apply(t *actor.Turn[attic]) error {
	t.End()
	return nil
}

// Hoard is the actors that fill the disks.
type Hoard struct {
	saved, inDoubt []actor.Key[attic]
	due            time.Time
}

// Fill makes actors until the cluster takes no more. It fails if that has taken far more than a disk of that size can hold.
func (l *Load) Fill(diskBytes int64) (Hoard, error) {
	// A client of its own, whose end stops the retries of what was refused.
	own, err := New(l.config, l.rand)
	if err != nil {
		return Hoard{}, err
	}
	defer own.Close()
	chosen, due := l.rand.Perm(int(places))[:1+l.rand.IntN(3)], time.Now().Add(dueAfter)
	var held atomic.Int64
	var saved, inDoubt [hoarders][]actor.Key[attic]
	err = together(hoarders, func(worker int) error {
		for n := range 8 * diskBytes / hoardBytes / hoarders {
			m := hoard{place(chosen[l.rand.IntN(len(chosen))]), l.rand.Uint64() >> 12, l.rand.IntN(hoardBytes), due.UnixMilli()}
			// A timer or a sequel that is held is read again every second, so only a reserve's worth are made.
			if m.Place <= inAnswer && held.Add(int64(m.Bytes)) > diskBytes/4 {
				m.Place = inTimer
			}
			key := actor.Key[attic](fmt.Sprint(m.Place, ".", n, ".", worker))
			ctx, cancel := context.WithTimeout(context.Background(), refusedFor)
			_, err := send(ctx, own, "hoard", key, m)
			if cancel(); errors.Is(err, context.DeadlineExceeded) {
				inDoubt[worker] = append(inDoubt[worker], key)
				return nil
			} else if err != nil {
				return err
			}
			saved[worker] = append(saved[worker], key)
			time.Sleep(l.upTo(200 * time.Millisecond))
		}
		return errors.New("the disks never became full")
	})
	return Hoard{slices.Sorted(slices.Values(slices.Concat(saved[:]...))), slices.Concat(inDoubt[:]...), due}, err
}

func eachAttic(within time.Duration, keys []actor.Key[attic], do func(context.Context, actor.Key[attic]) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	return together(hoarders, func(worker int) (err error) {
		for i := worker; i < len(keys) && err == nil; i += hoarders {
			err = do(ctx, keys[i])
		}
		return err
	})
}

// ReadBack checks each actor that was acknowledged.
func (l *Load) ReadBack(h Hoard) error {
	return eachAttic(settleWithin, h.saved, func(ctx context.Context, key actor.Key[attic]) error {
		a, err := client.Read(ctx, l.client, key)
		l.check(fullReads, err == nil && a.Hoards == 1, "%s has %d hoards: %v", key, a.Hoards, err)
		return err
	})
}

// Clear ends or erases all of a hoard, and checks that an eighth of a disk can then be filled again.
func (l *Load) Clear(h Hoard, diskBytes int64) {
	time.Sleep(time.Until(h.due.Add(6 * time.Second))) // for the timers to be parked, if they may be
	err := eachAttic(roomWithin, slices.Concat(h.saved, h.inDoubt), func(ctx context.Context, key actor.Key[attic]) error {
		if l.rand.IntN(2) == 0 {
			return client.Erase(ctx, l.client, "clear", key)
		}
		_, err := send(ctx, l, "clear", key, clearOut{junk(l.rand.Uint64(), 2<<10)})
		return err
	})
	var fresh []actor.Key[attic]
	for n := range diskBytes / 8 / hoardBytes {
		fresh = append(fresh, actor.Key[attic](fmt.Sprint("fresh.", n)))
	}
	if err == nil {
		err = eachAttic(roomWithin, fresh, func(ctx context.Context, key actor.Key[attic]) error {
			_, err := send(ctx, l, "hoard", key, hoard{Place: inState, Seed: l.rand.Uint64() >> 12, Bytes: hoardBytes})
			return err
		})
	}
	l.check(roomReturns, err == nil, "of %d actors: %v", len(h.saved), err)
}
