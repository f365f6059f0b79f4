package actor_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// scientific keeps the exponent that it is given, as libraries' decimals do. Those then write every digit.
type scientific struct{ digits, exponent int }

var largestWritten int

func (s scientific) MarshalText() ([]byte, error) {
	largestWritten = max(largestWritten, s.exponent, -s.exponent)
	return fmt.Appendf(nil, "%de%d", s.digits, s.exponent), nil
}

func (s *scientific) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%de%d", &s.digits, &s.exponent)
	return err
}

type (
	remittance      struct{ Amount scientific }
	firstRemittance struct{ Sum scientific }
)

func (remittance) Apply(*actor.Turn[Vault]) error { return nil }

func TestDigestWritesNoVastNumber(t *testing.T) {
	first := compile(t, actor.Define("gauge", actor.On[firstRemittance]("remit"))).Handlers["remit"]
	handler := compile(t, actor.Define("gauge", actor.On[remittance]("remit",
		actor.Convert(func(old firstRemittance) (remittance, error) { return remittance{old.Sum}, nil })))).Handlers["remit"]
	firstSchema := first.Identify(input("{}", app.State{}), 0).Schema
	for body, modest := range map[string]bool{
		`{"Amount":"1e-9"}`: true, `{"Amount":"1e300"}`: true,
		`{"Amount":"1e-900000000"}`: false, `{"Amount":"1e4000000"}`: false, `{"Sum":"1e2000000000"}`: false,
	} {
		largestWritten = 0
		out, err := handler.Run(input(body, app.State{}))
		wantNoError(t, body, err)
		for _, identity := range []app.Identity{out.Identity, handler.Identify(input(body, app.State{}), 0), handler.Identify(input(body, app.State{}), firstSchema)} {
			if identity.Known() != modest || largestWritten > 300 {
				t.Errorf("%s: has a digest: %v, and a number of %d digits was written", body, identity.Known(), largestWritten)
			}
		}
	}
}

func (firstRemittance) Apply(*actor.Turn[Vault]) error { return nil }
