package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

// Several callers join each line before its head has an answer, so some of their messages are never tried.
func TestBugCallersBehindAStuckMessageFillAGoClient(t *testing.T) {
	const callersEach = 4
	for name, send := range map[string]func(context.Context, *client.Client, client.Message) error{
		"Send": func(ctx context.Context, c *client.Client, m client.Message) error {
			_, err := c.Send(ctx, m)
			return err
		},
		"Go": func(ctx context.Context, c *client.Client, m client.Message) error {
			answer := make(chan error, 1)
			if err := c.Go(ctx, m, func(_ client.Ack, err error) { answer <- err }); err != nil {
				return err
			}
			return <-answer
		},
	} {
		t.Run(name, func(t *testing.T) {
			withStuckCrates(t, func(t *testing.T, c stuckCrates) {
				var callers sync.WaitGroup
				for i := range 30 {
					for j := range callersEach {
						m := crateScan(fmt.Sprint("new-", i), fmt.Sprint(j+2))
						if j >= 2 { // so that the last to be let in takes more than the first two give back
							m.Body = []byte("{" + strings.Repeat(" ", 3000) + "}")
						}
						callers.Go(func() {
							err := send(t.Context(), c.small, m)
							if err != nil && !errors.Is(err, client.ErrBacklog) {
								t.Errorf("message %d to actor %d: %v", j, i, err)
							}
						})
						synctest.Wait()
					}
					time.Sleep(100 * time.Millisecond)
				}
				if err := c.sendToSound(t.Context()); err != nil {
					t.Errorf("a sound actor's message waits behind the stuck ones: %v", err)
				}
				c.deploy(actor.Define("crate", actor.On[scanV2]("scan")))
				callers.Wait()
			})
		})
	}
}

// The callers have no time limit, so their messages may not be dropped.
func TestBugWaitingCallersFillAGoClient(t *testing.T) {
	withStuckCrates(t, func(t *testing.T, c stuckCrates) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i := range stuckCount {
			go c.small.Send(ctx, crateScan(fmt.Sprint("new-", i), "2"))
			time.Sleep(100 * time.Millisecond)
		}
		if err := c.sendToSound(ctx); err != nil {
			t.Errorf("a sound actor's message waits behind the stuck ones: %v", err)
		}

		// When they leave, the client drops their messages down to its limit, and takes others again.
		cancel()
		time.Sleep(time.Minute)
		if err := c.sendToSound(t.Context()); err != nil {
			t.Errorf("once the callers have left: %v", err)
		}
	})
}

// The callers have no time limit and keep no copy, so their messages may not be dropped.
func TestBugWaitingCallersOfGoFillAClient(t *testing.T) {
	withStuckCrates(t, func(t *testing.T, c stuckCrates) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i := range stuckCount {
			go c.small.Go(ctx, crateScan(fmt.Sprint("new-", i), "2"), nil)
			time.Sleep(100 * time.Millisecond)
		}
		if err := c.sendToSound(ctx); err != nil {
			t.Errorf("a sound actor's message waits behind the stuck ones: %v", err)
		}
	})
}
