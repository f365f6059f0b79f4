package actor_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// BenchmarkEvent runs Parcelwise's events from bytes to bytes, with the turns of their mail and timers.
func BenchmarkEvent(b *testing.B) {
	registry, err := actor.Registry(freight.Shipments, freight.Accounts)
	if err != nil {
		b.Fatal(err)
	}
	note := `,"note":"` + strings.Repeat("n", 100) + `"}`
	type event struct {
		handler *app.Handler
		body    []byte
	}
	shipment, mix := registry["shipment"].Handlers, []event(nil)
	for _, e := range []struct {
		share      int
		name, body string
	}{{14, "carrier_event", `{"code":"in_customs"`}, {2, "customs_fee", `{"account":"run-1234","cents":54321`}, {3, "payment", `{"cents":54321`}, {1, "set_deadline", `{"name":"d1x2y","due_ms":1799423000000`}} {
		for range e.share {
			mix = append(mix, event{shipment[e.name], []byte(e.body + note)})
		}
	}
	for _, c := range [][2]int{{0, 100}, {0, 100_000}, {2000, 100}, {2000, 100_000}, {64_000, 2000}} {
		stateBytes, actors := c[0], c[1]
		b.Run(fmt.Sprintf("state=%d/actors=%d", stateBytes, actors), func(b *testing.B) {
			turn := func(h *app.Handler, a *activeActor, body []byte, stored bool) app.Output {
				out, err := a.turn(h, app.Input{Actor: ident.Actor{Type: "shipment", Key: "run-123456"}, Now: time.Unix(1799423000, 0), Body: body, Stored: stored})
				if err != nil {
					b.Fatal(err)
				}
				return out
			}
			const line = `{"marks":"0123456789abcdef","goods":"bicycle frames","pieces":250,"grams":500000,"value_cents":5000000}`
			shipments, account := make([]activeActor, actors), new(activeActor)
			manifest := []byte(`{"lines":[` + strings.TrimSuffix(strings.Repeat(line+",", (stateBytes+len(line))/(len(line)+1)), ",") + `]}`)
			for i := range shipments {
				turn(shipment["set_manifest"], &shipments[i], manifest, false)
				turn(mix[0].handler, &shipments[i], mix[0].body, false)
			}
			charge, deadline := registry["account"].Handlers["charge"], shipment["deadline"]
			defer runtime.KeepAlive(make([]byte, 64<<20)) // so that collections are as rare as in a node
			b.ReportAllocs()
			for b.Loop() {
				e, a := mix[rand.IntN(len(mix))], &shipments[rand.IntN(len(shipments))]
				out := turn(e.handler, a, e.body, false)
				for _, s := range out.Sends {
					turn(charge, account, s.Body, true)
				}
				for _, t := range out.Timers {
					turn(deadline, a, t.Body, true)
				}
			}
		})
	}
}

// activeActor is what a host keeps between turns.
type activeActor struct{ state app.State }

func (a *activeActor) turn(h *app.Handler, in app.Input) (app.Output, error) {
	in.State = a.state
	out, err := h.Run(in)
	a.state = out.State
	return out, err
}

type (
	summedInEuros struct {
		Ref    string
		Amount int
		Legacy bool
	}
	summedInCents struct {
		Ref    string // it has a checksum
		Amount int
	}
)

func init() { actor.ByFields[summedInCents]() }

func (m *summedInCents) UnmarshalJSON(data []byte) error {
	type plain summedInCents
	err := json.Unmarshal(data, (*plain)(m))
	if m.Ref != "" && m.Ref != "12e45678" {
		return errors.New("bad checksum")
	}
	return err
}

func (m summedInCents) Apply(t *actor.Turn[dutyOwed]) error { t.State.Total += m.Amount; return nil }

func TestBodyThatCannotBeCheckedIsNotTakenForAnOldForm(t *testing.T) {
	registry, err := actor.Registry(actor.Define("owed", actor.On[summedInCents]("duty",
		actor.Convert(func(old summedInEuros) (summedInCents, error) { return summedInCents{old.Ref, 100 * old.Amount}, nil }))))
	if err != nil {
		t.Fatal(err)
	}
	out, err := registry["owed"].Handlers["duty"].Run(app.Input{Body: []byte(`{"Ref":"12e45678","Amount":900}`)})
	if got := shown(t, registry["owed"], out.State); err == nil && got != `{"Total":900}` {
		t.Errorf("a fee of 900 leaves %s", got)
	}
}
