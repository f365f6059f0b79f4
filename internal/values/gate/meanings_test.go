package gate_test

import (
	"errors"
	"strings"
	"sync/atomic"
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

func TestBugLaterReleaseConvertsValuesFromBeforeAFold(t *testing.T) {
	type (
		same    taxed
		earlier taxed
		dropped struct {
			Cents actor.Dropped `json:",omitzero"`
		}
	)
	actor.SameMeaning[put[same], put[cents]]()
	actor.SameMeaning[put[same], put[noted]]()
	actor.SameMeaning[put[same], put[amount]]()
	actor.SameMeaning[put[same], put[dropped]]()
	actor.EarlierMeaning[put[earlier], put[noted]]()
	net, tax := message[cents](), message[taxed]()
	folded, grown := message[cents](convert[taxed, cents]()), message[noted](convert[taxed, noted]())
	declared, declaredGrown := message[cents](convert[same, cents]()), message[noted](convert[same, noted]())
	checkVerdicts(t, []verdictCase{
		{"a new field without a declaration", upgraded(net, tax, folded), grown, "refused actor.EarlierMeaning"},
		{"one with the same meaning", upgraded(net, tax, folded), declaredGrown, "admitted"},
		{"one with an earlier meaning", upgraded(net, tax, folded), message[noted](convert[earlier, noted]()), "admitted"},
		{"the upgrade of one that version 11 admitted", before12(net, tax, folded, grown), grown, "refused actor.EarlierMeaning"},
		{"its restart", upgraded(net, tax, folded, grown), grown, "refused actor.EarlierMeaning"},
		{"that with the same meaning", upgraded(net, tax, folded, grown), declaredGrown, "admitted"},
		{"its restart", upgraded(net, tax, folded, grown).With(declaredGrown), declaredGrown, "admitted"},
		{"that with an earlier meaning", upgraded(net, tax, folded, grown), message[noted](convert[earlier, noted]()), "admitted"},
		{"that with no values from before the tax", must.Get(upgraded(net, tax, folded, grown).Without(net[1].Name())), grown, "admitted"},
		{"a rename that version 11 admitted, whose declaration cannot hold", upgraded(net, tax, folded, message[amount](convert[taxed, amount]())),
			message[amount](convert[same, amount]()), "refused"},
		{"a rollback to a declared rename", history(net, message[amount](convert[same, amount]()), declared), message[amount](convert[same, amount]()), "warned"},
		{"one that keeps the declaration", history(net, tax, declared), declaredGrown, "admitted"},
		{"its restart", history(net, tax, declared, declaredGrown), declaredGrown, "admitted"},
		{"one that loses it", history(net, tax, declared), grown, "refused actor.SameMeaning"},
		{"its loss later on", history(net, tax, declared, declaredGrown), grown, "refused actor.SameMeaning"},
		{"its loss where each value is then read both ways", history(net, tax, declared), folded, "admitted"},
		{"a dropped field", history(net, tax, declared), message[dropped](convert[same, dropped]()), "refused the type that wrote them"},
		{"a rename", history(net, tax, declared, declaredGrown), message[amount](convert[same, amount](), convert[noted, amount]()), "refused the type that wrote them"},
		{"one that converts from their type", history(net, tax, declared, declaredGrown),
			message[amount](convert[cents, amount](), convert[same, amount](), convert[noted, amount]()), "admitted"},
	})
}

func TestLaterConvertAfterAFoldWithTheSameMeaning(t *testing.T) {
	type (
		same     taxed
		sameNote noted
		flagged  struct {
			Cents int64
			Flag  bool
		}
		wider struct {
			Cents     int64
			Flag, Lid bool
		}
	)
	actor.SameMeaning[put[same], put[cents]]()
	actor.SameMeaning[put[same], put[noted]]()
	actor.SameMeaning[put[same], put[flagged]]()
	actor.SameMeaning[put[same], put[wider]]()
	actor.SameMeaning[put[sameNote], put[flagged]]()
	net, tax := message[cents](), message[taxed]()
	folded, grown := message[cents](convert[same, cents]()), message[noted](convert[same, noted]())
	later := message[flagged](convert[same, flagged](), convert[noted, flagged]())
	declared := message[flagged](convert[same, flagged](), convert[sameNote, flagged]())
	next := message[wider](convert[same, wider](), convert[noted, wider]())
	checkVerdicts(t, []verdictCase{
		{"a later Convert", history(net, tax, folded, grown), later, "admitted"},
		{"its restart", history(net, tax, folded, grown, later, later), later, "admitted"},
		{"a new field after it", history(net, tax, folded, grown, later), next, "admitted"},
		{"one after a fold that added a field", history(net, tax, grown), later, "admitted"},
		{"the restart of that", history(net, tax, grown, later, later), later, "admitted"},
		{"a new field after that", history(net, tax, grown, later), next, "admitted"},
		{"the restart of a declared one", history(net, tax, grown, declared), declared, "admitted"},
		{"the loss of its declaration", history(net, tax, grown, declared), later, "refused begin to apply"},
		{"that loss with a new field", history(net, tax, grown, declared), next, "refused begin to apply"},
	})
}

func TestBugGateTellsTwoMeaningsOfOneFormApart(t *testing.T) {
	type gross struct {
		Cents int64 `json:"gross" store:"Cents"`
	}
	net := message[cents]()
	folded := converting(func(old taxed) cents { return cents{old.Cents + max(old.Tax, 25)} })
	twin := converting(func(old cents) gross { return gross{old.Cents / 3600} })
	checkVerdicts(t, []verdictCase{
		{"a misreading by a rollback over two releases", history(net, message[taxed](), folded), net, "refused"},
		{"a misreading once the Convert is deleted", history(net, twin), message[gross](), "refused"},
	})
}
