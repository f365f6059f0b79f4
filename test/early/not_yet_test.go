package early_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/early"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestNotYetLeavesTheIDFree(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		s.want(s.post(hook, event), "409", `"not_yet"`, "event evt_1: order eu/7 is not open")
		s.want(s.post(keyed+"open", "{}", api.HeaderID, "open", api.HeaderAfter, "evt_1"), "425")
		s.want(s.post(keyed+"open", "{}", api.HeaderID, "open"), `"position":1`)
		s.wantEvents()
		s.want(s.post(hook, event), `"position":2`, `"duplicate":false`)
		s.wantEvents("evt_1")
	})
}

func TestNotYetBarsItsSendersDelayedCopies(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		s.want(s.post(hook, event, api.HeaderAttempt, "me 2", api.HeaderCodes, "not_yet"), "409", `"settled":true`)
		s.open()
		s.want(s.post(hook, event, api.HeaderAttempt, "me 1"), "503")
		s.wantEvents()
		s.want(s.post(hook, event, api.HeaderAttempt, "me 3"), "200")
	})
}

func TestOldClientsGetNotYetAsAFinalCodeThatTheyKnow(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		for path, body := range map[string]string{keyed + "event": event, "/v1/batch": batchOf(event)} {
			s.want(s.post(path, body, api.HeaderAttempt, path+" 1"), `"status":400`, `"code":"invalid"`, "not yet: ", `"settled":true`)
		}
	})
}

func eventOf(id string) early.Event { return early.Event{ID: id, Data: early.Payment{Order: order}} }

func TestChainBehindAnEarlyMessageIsAnsweredAtOnce(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		const open = `{"type": "order", "key": "eu/7", "message": "open", "body": {}, "id": %q, "after": %q},`
		began := time.Now()
		answer := s.post("/v1/batch", strings.Replace(batchOf(event), "[", "["+fmt.Sprintf(open+open, "c", "b", "b", "evt_1"), 1))
		if strings.Count(answer, "predecessor_missing") != 2 || time.Since(began) > 100*time.Millisecond {
			t.Errorf("after %v: %s", time.Since(began), answer)
		}
	})
}

func TestEarlyEventsDoNotHoldUpWhatTheyWaitFor(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		began := time.Now()
		for i := range 20 {
			m := must.Get(client.Encode(s.Client, "", "", eventOf(fmt.Sprint(i))))
			m.Ordering = client.InOrderNew
			s.Must(s.Client.Go(t.Context(), m, func(_ client.Ack, err error) {
				if !api.HasCode(err, client.CodeNotYet) || errors.Is(err, client.ErrUnknown) {
					t.Errorf("event %d: %v", i, err)
				}
			}))
		}
		if s.open(); time.Since(began) > 800*time.Millisecond {
			t.Errorf("the order was opened after %v", time.Since(began))
		}
		s.wantEvents()
	})
}

func TestEarlyMailAndTimersAreTriedAgain(t *testing.T) {
	for _, from := range []actor.Key[early.Order]{"desk", order} {
		for late, within := range map[time.Duration]time.Duration{time.Second: 10 * time.Second, 2 * time.Minute: 5 * time.Minute} {
			t.Run(fmt.Sprint(from, " ", late), func(t *testing.T) {
				withShop(t, func(t *testing.T, s shop) {
					s.Must(client.Send(t.Context(), s.Client, "1", from, early.Forward{Event: eventOf("e")}))
					time.Sleep(late)
					if _, parked := s.Nodes[0].Get("/v1/parked"); strings.Contains(parked, "is not open") != (late > time.Minute) {
						t.Errorf("parked: %s", parked)
					}
					s.open()
					time.Sleep(within)
					s.wantEvents("e")
				})
			})
		}
	}
}

func TestWorldPlaysEarlyWebhooks(t *testing.T) {
	w := actortest.New(t, early.Orders)
	if err := actortest.SendJSON[early.Order](w, "", "event", []byte(event)); !errors.Is(err, actortest.ErrNotYet) {
		t.Fatal(err)
	}
	must.Do(t, actortest.Send(w, "desk", early.Forward{Event: eventOf("mail")}))
	if w.Advance(time.Hour); len(w.Parked()) != 1 || len(actortest.History(w, order)) != 0 {
		t.Fatalf("parked %v, history %v", w.Parked(), actortest.History(w, order))
	}
	must.Do(t, actortest.Send(w, order, early.Open{}))
	must.Do(t, actortest.SendJSON[early.Order](w, "", "event", []byte(event)))
	if got := actortest.Read(w, order); !slices.Equal(got.Events, []string{"mail", "evt_1"}) || got.Cents != 900 {
		t.Errorf("%+v", got)
	}
}

func TestMistakenOptionsStopTheProgram(t *testing.T) {
	for want, options := range map[string][]actor.Option{
		"no JSON Pointer": {actor.KeyFrom("data.order")},
		"IDFrom twice":    {actor.IDFrom("/a"), actor.IDFrom("/b")},
		"no client":       {actor.Internal, actor.IgnoreUnknown},
	} {
		if _, err := actor.Registry(actor.Define("order", actor.On[early.Event]("event", options...))); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q in: %v", want, err)
		}
	}
}
