package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/standin"
)

// The last messages of a burst are too few to fill the inbox, and nothing comes after them.
func TestEveryMessageOfABurstIsAnsweredInOrder(t *testing.T) {
	const actors, each = 77, 13
	for name, c := range map[string]struct {
		then func(*world, context.CancelFunc)
		may  error
	}{
		"by itself": {then: func(*world, context.CancelFunc) { time.Sleep(time.Second) }},
		"Flush":     {then: func(w *world, _ context.CancelFunc) { _ = w.c.Flush(w.Context()) }},
		"Close":     {func(w *world, _ context.CancelFunc) { w.c.Close() }, client.ErrClosed},
		"cancelled": {func(_ *world, cancel context.CancelFunc) { cancel(); time.Sleep(time.Second) }, context.Canceled},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) {
				w.warm()
				ctx, cancel := context.WithCancel(w.Context())
				defer cancel()
				var all []*sent
				for i := range actors * each {
					all = append(all, w.send(ctx, fmt.Sprint(i%actors), fmt.Sprint(i), client.InOrderNew))
				}
				c.then(w, cancel)
				for i, s := range all {
					select {
					case <-s.done:
						if s.err == nil && int(s.ack.Position) != i/actors+1 || s.err != nil && !errors.Is(s.err, c.may) {
							w.Fatalf("message %d got position %d, and %v", i, s.ack.Position, s.err)
						}
					default:
						w.Fatalf("message %d has no answer", i)
					}
				}
			})
		})
	}
}

func TestLastOfABurstLeavesThoughNoAnswerComes(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Play(failing("hung", 1000, standin.Hang))
		for i := range 450 {
			w.send(w.Context(), keyOn(0, i), "hung", client.InOrder)
		}
		w.send(w.Context(), keyOn(1, 0), "a", client.InOrder).want(nil).within(20 * time.Millisecond)
	})
}
