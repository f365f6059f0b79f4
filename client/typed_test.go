package client_test

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestTypedCalls(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		ctx, box := w.Context(), actor.Key[freight.Shipment]("box")
		for range 2 {
			receipt, err := client.Ask(ctx, w.c, "customs/812", box, freight.CustomsFee{Account: "acme", Cents: 900})
			if err != nil || receipt.Events != 1 {
				w.Fatalf("the fee got %+v, %v", receipt, err)
			}
		}
		if account, err := client.Read(ctx, w.c, actor.Key[freight.Account]("acme")); err != nil || account.ChargedCents != 900 {
			w.Errorf("the account is %+v, %v", account, err)
		}
		if _, err := client.Ask(ctx, w.c, "customs/812", box, freight.Payment{Cents: 1}); !certain(client.CodeIDReused)(err) {
			w.Errorf("a reused id got %v", err)
		}
		if _, err := client.Ask(ctx, w.c, "", box, freight.Payment{}); !certain(client.CodeRefused)(err) {
			w.Errorf("an empty payment got %v", err)
		}
		if err := client.Send(ctx, w.c, "", box, freight.Deadline{}); !certain(client.CodeForbidden)(err) {
			w.Errorf("an internal message got %v", err)
		}
		if _, err := client.Read(ctx, w.c, actor.Key[int]("x")); err == nil || !strings.Contains(err.Error(), "Config.Types") {
			w.Errorf("a type that was not given got %v", err)
		}
	})
}

func TestHistoryGoesOnPastAPage(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		ids := numbered(api.MaxHistory + 10)
		w.chain("box", ids...)[len(ids)-1].want(nil)
		ids = ids[4:]
		for turn, err := range client.History(w.Context(), w.c, actor.Key[freight.Shipment]("box"), 5) {
			if err != nil || turn.ID != ids[0] {
				w.Fatalf("got %+v, %v; want the turn of %s", turn, err, ids[0])
			}
			ids = ids[1:]
		}
		if len(ids) > 0 {
			w.Errorf("%d turns are missing", len(ids))
		}
	})
}

func TestAwkwardKeysArriveWhole(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		for _, key := range []string{".", "..", "a/b", "100%", "?#", `"\`, "\x00\n", "história", "history"} {
			id := key
			if !api.ValidID(id) {
				id = "a\tb"
			}
			w.send(w.Context(), key, id, client.InOrder).want(nil)
			w.wantTurns(key, id)
			if state, err := w.c.Read(w.Context(), "shipment", key); err != nil || state.Position != 1 {
				w.Errorf("reading %q gave position %d, %v", key, state.Position, err)
			}
		}
	})
}

func TestBadMessagesAreTurnedAwayAtOnce(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		for name, spoil := range map[string]func(*client.Message){
			"no key":    func(m *client.Message) { m.Key = "" },
			"not UTF-8": func(m *client.Message) { m.ID = "\xff" },
			"long id":   func(m *client.Message) { m.ID = strings.Repeat("x", api.MaxIDBytes+1) },
			"no body":   func(m *client.Message) { m.Body = nil },
			"injection": func(m *client.Message) { m.Body = []byte(`{}},{"id":"x"`) },
			"huge":      func(m *client.Message) { m.Body = []byte(`"` + strings.Repeat("x", api.MaxBodyBytes) + `"`) },
		} {
			m := payment("box", "a", client.InOrder)
			spoil(&m)
			if err := w.c.Go(w.Context(), m, nil); err == nil {
				w.Errorf("%s: it was taken", name)
			}
		}
	})
}

// This body is JSON by itself, and beyond a decoder's limit once it is in a batch.
func TestDeepBodyDoesNotSpoilItsBatch(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		deep := payment("box", "deep", client.AnyOrder)
		deep.Body = []byte(strings.Repeat("[", 9999) + strings.Repeat("]", 9999))
		var others []*sent
		for _, id := range numbered(50) {
			others = append(others, w.send(w.Context(), "box", id, client.AnyOrder))
		}
		_ = w.c.Go(w.Context(), deep, nil) // here or at the node, it fails
		for _, s := range others {
			s.want(nil)
		}
	})
}

// purse is saved in a binary form, and shown as JSON that it cannot read.
type purse struct{ cents int }

func init() { actor.ByMethods[purse]("cents") }

func (p purse) MarshalBinary() ([]byte, error) { return []byte(strconv.Itoa(p.cents)), nil }
func (p purse) MarshalJSON() ([]byte, error) {
	if p.cents == 0 {
		return []byte(`{}`), nil
	}
	return []byte(`{"cents":` + strconv.Itoa(p.cents) + `}`), nil
}

func (p *purse) UnmarshalBinary(data []byte) (err error) {
	p.cents, err = strconv.Atoi(string(data))
	return err
}

type deposit struct{ Cents int }

func (m deposit) Apply(t *actor.Turn[purse]) error {
	t.State.cents += m.Cents
	return nil
}

func TestBugTypedReadZeroesBinaryState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		purses := actor.Define("purse", actor.On[deposit]("deposit"))
		cluster := standin.Start(t, purses)
		c, err := client.New(client.Config{URLs: cluster.URLs, Dial: cluster.Dial, Types: []actor.Definition{purses}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if err := client.Send(t.Context(), c, "1", actor.Key[purse]("a"), deposit{900}); err != nil {
			t.Fatal(err)
		}
		if got, err := client.Read(t.Context(), c, actor.Key[purse]("a")); err == nil && got.cents != 900 {
			t.Errorf("it read %d cents of 900, with no error", got.cents)
		}
	})
}
