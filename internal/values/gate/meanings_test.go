package gate_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

// verdictCase wants a verdict, and then some of its words.
type verdictCase struct {
	name    string
	record  gate.Record
	release gate.Release
	want    string
}

func checkVerdicts(t *testing.T, cases []verdictCase) {
	t.Helper()
	for _, c := range cases {
		verdict, says, _ := strings.Cut(c.want, " ")
		if got := summary(c.record.Judge(c.release)); !strings.HasPrefix(got, verdict) || !strings.Contains(got, says) {
			t.Errorf("%s is %s", c.name, got)
		} else if next := c.record.With(c.release); verdict != "refused" && (!next.Knows(c.release) || len(next.Lacks(c.release)) > 0) {
			t.Errorf("%s is not known once it is recorded", c.name)
		} else if verdict == "refused" && c.record.Knows(c.release) {
			t.Errorf("%s would open its gate", c.name)
		}
	}
}

func converting[Old, New any](f func(Old) New) gate.Release {
	return message[New](actor.Convert(func(old put[Old]) (put[New], error) { return put[New]{f(old.Is)}, nil }))
}

func TestVerdictsOnAFormWithTwoMeanings(t *testing.T) {
	type gross struct {
		Cents int64 `json:"gross" store:"Cents"`
	}
	net, flagged := message[cents](), message[taxed]()
	folded := converting(func(old taxed) cents { return cents{old.Cents + max(old.Tax, 25)} })
	summed := converting(func(old taxed) cents { return cents{old.Cents + old.Tax} })
	capped := converting(func(old taxed) cents { return cents{min(old.Cents, 100)} })
	twin := converting(func(old cents) gross { return gross{old.Cents + 25} })
	renamed := converting(func(old cents) gross { return gross(old) })
	without := func(r gate.Record, release gate.Release) gate.Record {
		return must.Get(r.Without(release[len(release)-1].Name()))
	}
	checkVerdicts(t, []verdictCase{
		{"a rollback over two releases", history(net, flagged, folded), net, "refused another meaning"},
		{"a new field without the Convert", without(history(net, flagged, folded), flagged), message[noted](), "refused another meaning"},
		{"the release that converts", history(net, flagged), folded, "admitted"},
		{"its restart", history(net, flagged, folded), folded, "admitted"},
		{"a deleted Convert, once both are retired", without(without(history(net, flagged, folded), flagged), net), net, "admitted"},
		{"a rollback over one", history(net, flagged, folded), flagged, "warned"},
		{"a deleted Convert, where no release had those fields before", without(history(flagged, folded), flagged), net, "admitted"},
		{"a rollback over one that leaves the first's values alone", history(net, flagged, summed), net, "warned"},
		{"or only limits them", history(net, flagged, capped), net, "warned"},

		{"a deleted Convert between the same stored fields", history(net, twin), message[gross](), "refused another meaning"},
		{"a rollback past it, which waits", history(net, twin), net, "warned"},
		{"one that was only for clients", history(net, renamed), message[gross](), "warned"},
	})
}

// grade has no text for 0.
type grade int

func (g grade) MarshalText() ([]byte, error) {
	if g == 0 {
		return nil, errors.New("no such grade")
	}
	return []byte("prime"), nil
}

func (g *grade) UnmarshalText([]byte) error { *g = 1; return nil }

func TestAddedEnumMustLeaveStoredValuesReadable(t *testing.T) {
	type (
		graded struct {
			Cents int64
			Grade grade
		}
		omitted struct {
			Cents int64
			Grade grade `json:",omitempty"`
		}
		hidden struct {
			Cents int64
			Grade grade `json:"-" store:"Grade"`
		}
	)
	checkVerdicts(t, []verdictCase{
		{"in a state", history(state[cents]()), state[graded](), "refused tag it omitempty"},
		{"in a list of an item", history(items[[]*cents]()), items[[]*graded](), "refused tag it omitempty"},
		{"in a message, which no reader gets", history(message[cents]()), message[graded](), "admitted"},
		{"with omitempty", history(state[cents]()), state[omitted](), "admitted"},
		{"hidden from JSON", history(state[cents]()), state[hidden](), "admitted"},
		{"with a Migrate", history(state[cents]()), state(migrate[cents, graded]()), "admitted"},
		{"one that was admitted before", history(state[cents](), state[graded]()), state[graded](), "warned"},
	})
}
