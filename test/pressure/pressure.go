// Package pressure has the loads that take a simulated cluster where a light and short one does not: to a full
// mailbox, to erasures beside calls, past its retention, and to the end of its disks. Each judges its own answers.
//
// They need clocks that are right.
package pressure

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Types are the loads' actor types.
var Types = []actor.Definition{stalls, payers, registers, patients, attics}

// settleWithin is how long a cluster that is whole may take to finish what it has begun.
const settleWithin = time.Minute

// Load is one cluster's clients, and the services that its actors call.
type Load struct {
	config client.Config
	client *client.Client
	rand   *rand.Rand
	verdicts
	services
}

// New makes a Load. Its source of randomness must be safe for concurrent use.
func New(config client.Config, r *rand.Rand) (*Load, error) {
	config.Types = Types
	c, err := client.New(config)
	return &Load{config: config, client: c, rand: r}, err
}

// Close ends its connections.
func (l *Load) Close() { l.client.Close() }

// repeat has each of some workers take steps until ctx ends. A step that is then under way has [settleWithin].
func (l *Load) repeat(ctx context.Context, workers int, meanPause time.Duration, step func(ctx context.Context, worker int, id string) error) error {
	patient, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	defer context.AfterFunc(ctx, func() {
		wake.After(patient, settleWithin)
		giveUp()
	})()
	return together(workers, func(worker int) (err error) {
		for n := 0; err == nil && wake.After(ctx, l.upTo(2*meanPause)); n++ {
			err = step(patient, worker, fmt.Sprint(worker, ".", n))
		}
		return err
	})
}

func together(workers int, work func(worker int) error) error {
	errs := make([]error, workers)
	var working sync.WaitGroup
	for i := range errs {
		working.Go(func() { errs[i] = work(i) })
	}
	working.Wait()
	return errors.Join(errs...)
}

// await reads an actor until its state is done, and returns that.
func await[S any](l *Load, key actor.Key[S], done func(S) bool) (S, error) {
	ctx, cancel := context.WithTimeout(context.Background(), settleWithin)
	defer cancel()
	for {
		state, err := client.Read(ctx, l.client, key)
		if err != nil || done(state) {
			return state, err
		}
		if !wake.After(ctx, 700*time.Millisecond) {
			return state, fmt.Errorf("%s had not finished after %v: %+v", key, settleWithin, state)
		}
	}
}

func send[S any](ctx context.Context, l *Load, id string, to actor.Key[S], m actor.Message[S]) (client.Ack, error) {
	message, err := client.Encode(l.client, id, to, m)
	if err != nil {
		return client.Ack{}, err
	}
	ack, err := l.client.Send(ctx, message)
	if err != nil {
		err = fmt.Errorf("%s %s to %s: %w", message.Name, id, to, err)
	}
	return ack, err
}

func (l *Load) upTo(most time.Duration) time.Duration {
	return time.Duration(l.rand.Int64N(int64(most)))
}

// junk does not compress.
func junk(seed uint64, bytes int) []byte {
	b, r := make([]byte, bytes), rand.NewPCG(seed, 0)
	for i := range b {
		b[i] = byte(r.Uint64())
	}
	return b
}
