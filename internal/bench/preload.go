package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/wake"
)

// fillWindow is the most events that a preload or a touch has unanswered.
const fillWindow = 8192

// Preload makes this part's share of config.Stored shipments, with one event
// each, for later runs to draw cold actors from. Their keys and ids are always
// the same, so a preload can be repeated, resumed or enlarged.
func Preload(ctx context.Context, config Config) error {
	if config.Stored < 1 {
		return errors.New("say how many shipments to store, with --stored")
	}
	config.Run, config.Start = "preload", time.Now() // no part depends on another
	r, err := open(ctx, config)
	if err != nil {
		return err
	}
	defer r.close()
	r.ledger = newLedger(0, true)

	body := []byte(`{"code":"` + statusCodes[0] + `"}`)
	err = r.fill(ctx, "Stored", (r.Stored-r.Part+r.Parts)/r.Parts, func(i int) bool {
		key := storedKey(i*r.Parts + r.Part - 1)
		m := client.Message{Type: shipmentType, Key: key, Name: carrierEvent, ID: "preload", Body: body, Ordering: client.AnyOrder}
		return r.submit(m, func(ack client.Ack) {
			if eventsInReply(ack.Reply) != 1 {
				r.ledger.fail("the first event of shipment %s got the reply %s", key, ack.Reply)
			}
		})
	})
	if err == nil && r.ledger.wrong > 0 {
		err = fmt.Errorf("%d answers were wrong, such as: %s", r.ledger.wrong, r.ledger.examples[0])
	}
	return err
}

// touch gives every active shipment an event, so that all are in memory.
func (r *run) touch(ctx context.Context) error {
	if r.Via != ViaClient { // whose callers may give up, and whose attempts are counted
		defer func(d driver) { r.driver = d }(r.driver)
		r.driver = r.cluster
	}
	return r.fill(ctx, "Touched", r.picker.keys, func(i int) bool {
		return r.send(r.newEvent(i, r.shipmentKey(i), carrierEvent), func() {})
	})
}

// fill calls send for each of n shipments, as fast as the cluster answers, and waits
// for the last answer. If send reports false, it is called again for the same one.
func (r *run) fill(ctx context.Context, verb string, n int, send func(i int) bool) error {
	defer func(w *window) { r.window = w }(r.window)
	r.window = newWindow(min(r.Window, fillWindow))
	stuck := func(i int) error {
		r.close() // no answer may come once the window is swapped back
		if err := ctx.Err(); err != nil {
			return err
		}
		return fmt.Errorf("the cluster made no progress for %v, at shipment %d of %d", r.Patience, i, n)
	}

	start := time.Now()
	said := start
	for i := 0; i < n; {
		if !r.window.acquire(ctx, time.Now().Add(r.Patience)) {
			return stuck(i)
		}
		if send(i) {
			i++
		} else if !wake.After(ctx, 100*time.Millisecond) {
			return stuck(i)
		}
		if i%1024 == 0 && time.Since(said) >= 2*time.Second {
			said = time.Now()
			r.say("%s %d of %d shipments (%.0f/s)", verb, i, n, float64(i)/said.Sub(start).Seconds())
		}
	}
	if r.window.drain(ctx, r.Patience) > 0 {
		return stuck(n)
	}
	r.say("%s %d shipments in %v", verb, n, time.Since(start).Round(time.Millisecond))
	return nil
}
