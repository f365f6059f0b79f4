package invoke

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

const cardNumber = 4111111111111111

//go:noinline
func addCard(card [2]int, wallet []int) { wallet[card[0]] = card[1] }

func TestAPanicLogsNoNumberOfABody(t *testing.T) {
	p := Program{Types: app.Registry{"t": {Handlers: map[string]*app.Handler{"add": {Run: func(app.Input) (app.Output, error) {
		addCard([2]int{cardNumber, 1}, nil)
		return app.Output{}, nil
	}}}}}}
	_, err := p.Run(t.Context(), &Call{Code: Code{Role: Handler, Name: "t", Part: "add"}})
	logged := err.(*Failure).ForLog + "\n" + err.(*Failure).Stack
	if strings.Contains(logged, fmt.Sprint(cardNumber)) || strings.Contains(logged, fmt.Sprintf("%x", cardNumber)) ||
		!strings.Contains(logged, "index out of range") || !strings.Contains(logged, "addCard") {
		t.Errorf("the log must say what went wrong and where, and no more:\n%s", logged)
	}
}

func TestARequestThatDoesNotFitIsKeptFromTheLog(t *testing.T) {
	p := Program{Services: app.Services{"bank": {Try: func(context.Context, string, []byte) (app.Result, error) {
		return app.Result{}, fmt.Errorf("%w: %w", app.ErrMisfit, fmt.Errorf("add a Convert: %w", fmt.Errorf("cannot unmarshal %d", cardNumber)))
	}}}}
	_, err := p.Run(t.Context(), &Call{Code: Code{Role: Provider, Name: "bank"}})
	if logged := err.(*Failure).ForLog; strings.Contains(logged, fmt.Sprint(cardNumber)) || !strings.Contains(logged, "add a Convert") {
		t.Error(logged)
	}
}
