package early

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	meanPause    = time.Second
	settleWithin = 2 * time.Minute
)

// Exercise plays one story after another until ctx ends, each on an order of its own, and then checks what the orders
// have applied. Unpark must try the parked messages of orders again, which a host would do only after minutes.
func Exercise(ctx context.Context, config client.Config, r *rand.Rand, unpark func()) error {
	config.Types = []actor.Definition{Orders}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	patient, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	var stories []*story
	var playing sync.WaitGroup
	for wake.After(ctx, time.Duration(r.Int64N(int64(2*meanPause)))) {
		s := &story{Client: c, ctx: patient, key: actor.Key[Order](fmt.Sprint("o", len(stories)))}
		stories = append(stories, s)
		playing.Go(func() { s.err = s.play() })
	}
	defer time.AfterFunc(settleWithin, giveUp).Stop()
	playing.Wait()
	for _, s := range stories {
		if s.err == nil {
			s.err = s.check(unpark)
		}
		if s.err != nil {
			return fmt.Errorf("order/%s: %w", s.key, s.err)
		}
	}
	return nil
}

type story struct {
	*client.Client
	ctx context.Context
	key actor.Key[Order]
	err error
}

func (s *story) event(id string) Event { return Event{id, Payment{Order: s.key, Cents: 1}} }

// play has four events come before the order is opened: by mail, by a timer, and two from the client, which repeats one.
func (s *story) play() error {
	err := errors.Join(
		client.Send(s.ctx, s.Client, "mail", s.key+"/forwarder", Forward{s.event("mail")}),
		client.Send(s.ctx, s.Client, "timer", s.key, Forward{s.event("timer")}))
	if err != nil {
		return err
	}
	var answers [3]error
	var answered sync.WaitGroup
	for i, m := range []actor.Message[Order]{s.event("dropped"), s.event("repeated"), Open{}} {
		message, err := client.Encode(s.Client, "", s.key, m)
		if answered.Add(1); err == nil {
			err = s.Go(s.ctx, message, func(_ client.Ack, err error) { answers[i] = err; answered.Done() })
		}
		if err != nil {
			return err
		}
	}
	answered.Wait()
	for _, err := range answers[:2] {
		if !api.HasCode(err, api.CodeNotYet) || errors.Is(err, client.ErrUnknown) {
			return fmt.Errorf(`an event before the opening must get a plain "not yet", and got: %v`, err)
		}
	}
	if answers[2] != nil {
		return fmt.Errorf("the early events have kept it from opening: %w", answers[2])
	}
	return client.Send(s.ctx, s.Client, "", "", s.event("repeated"))
}

// check holds that what was told "not yet" has left no trace, and that all the rest is applied once.
func (s *story) check(unpark func()) error {
	want := []string{"mail", "repeated", "timer"}
	for {
		order, err := client.Read(s.ctx, s.Client, s.key)
		if err != nil {
			return err
		}
		slices.Sort(order.Events)
		if slices.Equal(order.Events, want) {
			return nil
		} else if len(order.Events) >= len(want) || !wake.After(s.ctx, time.Second) {
			return fmt.Errorf("it has applied %q, and should have %q", order.Events, want)
		}
		unpark()
	}
}
