package bench

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// fillWindow is the most events that a preload or a touch has unanswered.
	fillWindow = 8192
	// pastShipments is how many of a part's shipments get [Workload.PastEvents].
	pastShipments = 4
)

// Preload makes this part's share of config.Stored shipments, with one event
// each or config.StoredEvents, for later runs to draw cold actors from. Their keys and ids are always
// the same, so a preload can be repeated, resumed or enlarged.
func Preload(ctx context.Context, config Config) error {
	if config.Stored < 1 {
		return errors.New("say how many shipments to store, with --stored")
	}
	if config.StoredEvents < 0 || config.StoredEvents > math.MaxInt/config.Stored {
		return errors.New("--events is out of range")
	}
	config.Run, config.Start = "preload", time.Now() // no part depends on another
	r, err := open(ctx, config)
	if err != nil {
		return err
	}
	defer r.close()
	r.ledger = newLedger(0, true)

	body := []byte(`{"code":"` + statusCodes[0] + `"}`)
	things, ordering := "shipments", client.AnyOrder
	if r.StoredEvents > 1 {
		things, ordering = "events", client.InOrder
	}
	// In rounds, so that a shipment's ids lie in all of the store's runs, as after a long life.
	err = r.fill(ctx, "Stored", things, r.ownStored()*max(r.StoredEvents, 1), func(i int) bool {
		key, round := storedKey(i%r.ownStored()*r.Parts+r.Part-1), i/r.ownStored()
		m := client.Message{Type: shipmentType, Key: key, Name: carrierEvent, ID: storedID(key, round), Body: body, Ordering: ordering}
		return r.submit(m, func(ack client.Ack) {
			// A run may have come between two preloads.
			if events := int(eventsInReply(ack.Reply)); events <= round || round == 0 && events != 1 {
				r.ledger.fail("event %d of shipment %s got the reply %s", round+1, key, ack.Reply)
			}
		})
	})
	if err == nil && r.ledger.wrong > 0 {
		err = fmt.Errorf("%d answers were wrong, such as: %s", r.ledger.wrong, r.ledger.examples[0])
	}
	return err
}

// storedID is the same in every preload. After a shipment's first, they are as long and unordered as UUIDs.
func storedID(key string, round int) string {
	if round == 0 {
		return "preload"
	}
	sum := sha256.Sum256(fmt.Append(nil, key, "/", round))
	return hex.EncodeToString(sum[:16])
}

// prepare sends what comes before the run.
func (r *run) prepare(ctx context.Context) error {
	if r.Via != ViaClient { // whose callers may give up, and whose attempts are counted
		defer func(d driver) { r.driver = d }(r.driver)
		r.driver = r.cluster
	}
	if r.Touch {
		if err := r.touch(ctx); err != nil {
			return err
		}
	}
	if r.PastEvents > 0 {
		return r.age(ctx)
	}
	return nil
}

// touch gives every active shipment an event, so that all are in memory.
func (r *run) touch(ctx context.Context) error {
	name := carrierEvent
	if r.StateBytes > 0 {
		name = setManifest
	}
	return r.fill(ctx, "Touched", "shipments", r.picker.keys, func(i int) bool {
		return r.send(r.first.newEvent(i, r.shipmentKey(i), name), func() {})
	})
}

// age gives the busiest shipments their past. It is of payments.
func (r *run) age(ctx context.Context) error {
	// In each round, shipment i takes one in i+1 of the turns that the first does.
	const turnsOfFirst = 12
	var round []int
	for turn := range turnsOfFirst {
		for i := range min(pastShipments, r.picker.keys) {
			if turn%(i+1) == 0 {
				round = append(round, i)
			}
		}
	}
	return r.fill(ctx, "Sent", "past events", r.PastEvents*len(round)/turnsOfFirst, func(n int) bool {
		i := round[n%len(round)]
		e := r.first.newEvent(i, r.shipmentKey(i), payment)
		e.past = true
		return r.send(e, func() {})
	})
}

// fill calls send for each of n things, as fast as the cluster answers, and waits
// for the last answer. If send reports false, it is called again for the same one.
func (r *run) fill(ctx context.Context, verb, things string, n int, send func(i int) bool) error {
	defer func(w *window) { r.window = w }(r.window)
	r.window = newWindow(min(r.Window, fillWindow))
	stuck := func(i int) error {
		r.close() // no answer may come once the window is swapped back
		if err := ctx.Err(); err != nil {
			return err
		}
		return fmt.Errorf("the cluster made no progress for %v, after %d of %d %s", r.Patience, i, n, things)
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
			r.say("%s %d of %d %s (%.0f/s)", verb, i, n, things, float64(i)/said.Sub(start).Seconds())
		}
	}
	if r.window.drain(ctx, r.Patience) > 0 {
		return stuck(n)
	}
	r.say("%s %d %s in %v", verb, n, things, time.Since(start).Round(time.Millisecond))
	return nil
}
