package actor_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A refunder calls a service that returns its request.
type (
	refunder          struct{}
	askRefund[T any]  struct{}
	refundDone[T any] struct{}
	refundSeen[T any] struct{ refundDone[T] }
)

func (askRefund[T]) Apply(t *actor.Turn[refunder]) error {
	actor.Call(t, actor.Service[T, T]("bank"), *new(T), refundDone[T]{})
	return nil
}

func (refundDone[T]) Resume(_ *actor.Turn[refunder], _ T, err error) error { return err }

func TestConvertedCallWaitsForAReleaseFromBeforeItsConversion(t *testing.T) {
	type (
		optional struct{ Cents *int } // nil is all
		plain    struct{ Cents int }  // 0 is
	)
	releases := []refunds{
		refundsOf[optional](t),
		refundsOf[plain](t, actor.Convert(func(optional) (plain, error) { return plain{}, nil })),
	}
	for wrote, writer := range releases {
		for reads, reader := range releases {
			for what, err := range map[string]error{"request": reader.readRequest(writer.request), "reply": reader.readReply(writer.reply)} {
				if wrote > reads && !errors.Is(err, app.ErrNewer) || wrote <= reads && err != nil {
					t.Errorf("release %d, given the %s of release %d: got the error %v", reads, what, wrote, err)
				}
			}
		}
	}
}

// refunds is one release of a refunder, and what it has stored.
type refunds struct {
	request     []byte
	reply       app.Result
	readRequest func([]byte) error
	readReply   func(app.Result) error
}

func refundsOf[T any](t *testing.T, earlier ...actor.Conversion) (r refunds) {
	types, err := actor.Registry(actor.Define("refunder", actor.On[askRefund[T]]("ask"), actor.OnAnswer[refundDone[T]]("done", earlier...)))
	wantNoError(t, "the types", err)
	echo := func(_ context.Context, _ string, request T) (T, error) { return request, nil }
	services, err := actor.ServicesOf(types, actor.Service[T, T]("bank").Provide(echo, actor.Limits{}, earlier...))
	wantNoError(t, "the provider", err)
	run := func(message string, result app.Result) (app.Output, error) {
		return types["refunder"].Handlers[message].Run(app.Input{
			Actor: ident.Actor{Type: "refunder", Key: "a"}, Position: 1, Rand: rand.New(rand.NewPCG(0, 0)), Body: []byte("{}"), Result: result,
		})
	}
	out, err := run("ask", app.Result{})
	wantNoError(t, "the turn", err)
	r.request = out.Timers[0].Call.Request
	r.reply, err = services["bank"].Try(t.Context(), "key", r.request)
	wantNoError(t, "the call", err)
	r.readRequest = func(request []byte) error { _, err := services["bank"].Try(t.Context(), "key", request); return err }
	r.readReply = func(reply app.Result) error { _, err := run("done", reply); return err }
	return r
}

func TestEverySequelNeedsAConversionThatKeepsTheFields(t *testing.T) {
	type (
		cents   struct{ Total int }
		dollars struct {
			Total int `json:"dollars" store:"Total"`
		}
	)
	convert := actor.Convert(func(old cents) (dollars, error) { return dollars{old.Total / 100}, nil })
	start := func(earlier ...actor.Conversion) error {
		_, err := actor.Registry(actor.Define("refunder", actor.OnAnswer[refundDone[dollars]]("done", convert), actor.OnAnswer[refundSeen[dollars]]("seen", earlier...)))
		return err
	}
	wantNoError(t, "both have it", start(convert))
	if err := start(); err == nil || !strings.Contains(err.Error(), "every actor.OnAnswer") {
		t.Errorf("one lacks it: got the error %v", err)
	}
}

// The second release added a flag, and the third folded it into the weight. So the first and the third have the same fields.
func TestValueFromBeforeAFoldedFieldDoesNotSkipItsConversion(t *testing.T) {
	type (
		net     struct{ Weight int }
		flagged struct {
			Weight int
			Gross  bool
		}
		gross net
	)
	request := refundsOf[net](t).request
	for _, tare := range []int{0, 2200} {
		reader := refundsOf[gross](t, actor.Convert(func(old flagged) (gross, error) { return gross{old.Weight + tare}, nil }))
		if err := reader.readRequest(request); (err == nil) != (tare == 0) {
			t.Errorf("the conversion adds %d: got the error %v", tare, err)
		}
	}
}
