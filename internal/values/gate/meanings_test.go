package gate_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/values/gate"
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
		} else if next := c.record.With(c.release); verdict != "refused" && (!next.Knows(c.release) || len(next.Missing(c.release)) > 0) {
			t.Errorf("%s is not known once it is recorded", c.name)
		} else if verdict == "refused" && c.record.Knows(c.release) {
			t.Errorf("%s would open its gate", c.name)
		}
	}
}

func converting[Old, New any](f func(Old) New) gate.Release {
	return message[New](actor.Convert(func(old put[Old]) (put[New], error) { return put[New]{f(old.Is)}, nil }))
}

// tariff counts the calls of its methods.
type tariff struct{ From, To, Step int }

var tariffCalls atomic.Int32

func (tariff) MarshalJSON() ([]byte, error) { tariffCalls.Add(1); return []byte("[]"), nil }
func (*tariff) UnmarshalJSON([]byte) error  { tariffCalls.Add(1); return nil }

// For a value that no handler saves, sound code may loop, exit, or panic with a lock held.
func TestGateGivesNoMadeUpValueToMethodsOrConversions(t *testing.T) {
	actor.ByMethods[tariff]("tariff-1")
	var conversions atomic.Int32
	type counted taxed
	actor.SameMeaning[put[counted], put[cents]]()
	folded := converting(func(old counted) cents { conversions.Add(1); return cents{old.Cents + old.Tax} })
	undeclared := converting(func(old taxed) cents { conversions.Add(1); return cents{old.Cents + old.Tax} })
	checkVerdicts(t, []verdictCase{
		{"a restart", history(state[tariff]()), state[tariff](), "admitted"},
		{"a Convert that keeps its stored field", history(message[cents](), message[taxed]()), folded, "admitted"},
		{"one that is not declared", history(message[cents](), message[taxed]()), undeclared, "refused actor.SameMeaning"},
		{"one that version 11 admitted", before12(message[cents](), message[taxed](), undeclared), undeclared, "admitted"},
	})
	if tariffCalls.Load()+conversions.Load() > 0 {
		t.Errorf("the methods have run %d times, and the conversion %d", tariffCalls.Load(), conversions.Load())
	}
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
