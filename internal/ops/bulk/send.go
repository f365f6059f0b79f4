// Package bulk is the work behind the commands import, export and send-all.
//
// A job that sends keeps no record of how far it has come. Each message's id comes from what the user has said
// names it, and never from its place in a file or from the rest of its contents. So to resume is to send everything
// again, and the actors know the repeats, however the file has been edited and whatever the cluster has lost meanwhile.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Item is a message to send, or why a line makes none.
type Item struct {
	client.Message
	Line int // or 0, if it is from no file
	Flaw error
}

func (i Item) String() string {
	if i.Line > 0 {
		return fmt.Sprint("line ", i.Line)
	}
	return i.Type + "/" + i.Key
}

// Items end at an error, which is one that concerns more than a line.
type Items = iter.Seq2[Item, error]

// Limiter lets so many through in a second, in steps of a twentieth of that. Zero is no limit.
func Limiter(perSecond float64) *rate.Limiter {
	if perSecond == 0 {
		return rate.NewLimiter(rate.Inf, api.MaxListed)
	}
	return rate.NewLimiter(rate.Limit(perSecond), int(min(max(perSecond/20, 1), api.MaxListed)))
}

// Sender sends the items of one job.
type Sender struct {
	Client  *client.Client
	Limiter *rate.Limiter
	Meter   *Meter
	// AnyOrder lets each actor take its messages in any order, and so many at a time.
	AnyOrder bool
	// IfState says that the Client has [client.Config.IfState].
	IfState bool
	// Patience is how long messages may be waiting without any being answered.
	Patience time.Duration

	taken, answered atomic.Int64
}

// Run returns when every item is counted in the Meter, or else with an error. It closes the Client.
func (s *Sender) Run(ctx context.Context, items Items) error {
	defer s.Client.Close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	done := make(chan error, 1)
	go func() { done <- s.sendAll(ctx, items, stop) }()

	tick := time.NewTicker(100 * time.Millisecond)
	defer tick.Stop()
	for answered, moved := int64(0), time.Now(); ctx.Err() == nil; {
		select {
		case err := <-done:
			if ctx.Err() == nil {
				return err
			}
		case <-tick.C:
		}
		now := s.answered.Load()
		pending := s.taken.Load() - now
		if s.Meter.setPending(pending); now != answered || pending == 0 {
			answered, moved = now, time.Now()
		} else if time.Since(moved) > s.Patience {
			stop(fmt.Errorf("no message has been answered for %v: %w", s.Patience, context.DeadlineExceeded))
		}
	}
	return context.Cause(ctx)
}

// namedUnanswered is how many of the messages that a job was stuck on are named.
const namedUnanswered = 10

func (s *Sender) sendAll(ctx context.Context, items Items, stop func(error)) error {
	var unanswered atomic.Int64
	for item, err := range items {
		if err == nil {
			err = s.Limiter.Wait(ctx)
		}
		if err != nil {
			return errors.Join(err, s.Client.Flush(ctx))
		}
		count := func(ack client.Ack, err error) {
			s.answered.Add(1)
			switch {
			case err == nil:
				s.Meter.Done(1, ack.Duplicate)
			case api.HasCode(err, api.CodeNotFound) && !errors.Is(err, client.ErrUnknown) && s.IfState:
				s.Meter.gone()
			case api.HasCode(err, api.CodeUnauthenticated), api.HasCode(err, api.CodeWrongCluster):
				stop(err)
			case !errors.Is(err, client.ErrClosed),
				errors.Is(context.Cause(ctx), context.DeadlineExceeded) && unanswered.Add(1) <= namedUnanswered:
				s.Meter.Fail(item.String(), err)
			}
		}
		s.taken.Add(1)
		if err = item.Flaw; err == nil {
			err = s.send(ctx, item.Message, count)
		}
		if err != nil {
			count(client.Ack{}, err)
		}
	}
	return s.Client.Flush(ctx)
}

func (s *Sender) send(ctx context.Context, m client.Message, done func(client.Ack, error)) error {
	if s.AnyOrder {
		m.Ordering = client.AnyOrder
	}
	for {
		// Close ends the messages, which spares each a watch on ctx.
		if err := s.Client.Go(context.Background(), m, done); !errors.Is(err, client.ErrBacklog) {
			return err
		} else if !wake.After(ctx, 50*time.Millisecond) {
			return client.ErrClosed
		}
	}
}
