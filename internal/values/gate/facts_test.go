package gate_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

// before12 is the record of a cluster that has run some releases at version 11.
func before12(releases ...gate.Release) gate.Record {
	r := gate.Record{Swept: true}
	for _, release := range releases {
		r = r.With(must.Get(gate.Parse(release.Founding(gate.LeavesVersion - 1))).Schemas)
	}
	return r
}

// upgraded is that once the last of them has run at version 12.
func upgraded(releases ...gate.Release) gate.Record {
	return must.Get(gate.Parse(before12(releases...).With(releases[len(releases)-1]).String()))
}

func TestConversionThatLeavesEarlierFieldsSaysWhatTheyMean(t *testing.T) {
	type (
		untaxed taxed
		shown   struct {
			Cents int64 `json:"gross" store:"Cents"`
		}
	)
	actor.SameMeaning[put[untaxed], put[cents]]()
	actor.SameMeaning[put[untaxed], put[noted]]()
	net, tax, grown := message[cents](), message[taxed](), message[noted](convert[taxed, noted]())
	folded, declared := message[cents](convert[taxed, cents]()), message[cents](convert[untaxed, cents]())
	retired := func(r gate.Record) gate.Record { return must.Get(r.Without(tax[1].Name())) }
	checkVerdicts(t, []verdictCase{
		{"a fold", history(net, tax), folded, "refused actor.SameMeaning"},
		{"a fold that also widens", history(message[narrow](), tax), folded, "refused actor.SameMeaning"},
		{"a Convert under one stored name", history(net), message[shown](convert[cents, shown]()), "refused actor.SameMeaning"},
		{"a fold to fields that no release had", history(tax), folded, "admitted"},
		{"a fold to a new name", history(net, tax), message[amount](convert[taxed, amount]()), "admitted"},
		{"the way back from a rename", history(net, message[amount](convert[cents, amount]())), message[cents](convert[amount, cents]()), "admitted"},
		{"a declared fold", history(net, tax), declared, "admitted"},
		{"its rollback", history(net, tax, declared), net, "warned"},
		{"its deletion", retired(history(net, tax, declared)), message[noted](), "admitted"},
		{"a deletion beside nodes that still fold", retired(history(tax, folded)).With(net).With(folded), net, "admitted"},
		{"the upgrade of a fold", before12(net, tax, folded), folded, "admitted"},
		{"a new field after that", upgraded(net, tax, folded), grown, "refused begin to apply"},
		{"the same with the declaration", upgraded(net, tax, folded), message[noted](convert[untaxed, noted]()), "admitted"},
		{"a rollback after that", upgraded(net, tax, folded), net, "refused"},
		{"one past a field that was added before the upgrade", upgraded(net, tax, folded, grown), net, "refused"},
		{"a deletion after that", retired(upgraded(net, tax, folded)), message[noted](), "refused another meaning"},
		{"a deletion once it is declared", retired(upgraded(net, tax, folded)).With(declared).With(folded), net, "admitted"},
		{"a new field, long after a deletion", retired(upgraded(net, tax, folded, net)), message[noted](), "admitted"},
		{"a fold with a new field", history(net, tax), grown, "admitted"},
		{"the rollback of that", history(net, tax, grown), net, "warned"},
		{"the way back from that", history(net, tax, grown), message[taxed](convert[noted, taxed]()), "admitted"},
		{"the deletion of that", retired(history(net, tax, grown)), message[noted](), "refused unconverted"},
		{"the same once nothing needs it", retired(must.Get(history(net, tax, grown).Without(net[1].Name()))), message[noted](), "admitted"},
		{"the same once it is declared", retired(upgraded(net, tax, folded).With(message[noted](convert[untaxed, noted]()))), message[noted](), "admitted"},
	})
	if got := summary(upgraded(net, tax, folded).JudgeAsNew(folded)); got != "admitted" {
		t.Errorf("by a file, the unchanged program is %s", got)
	}
}

func TestRetypedWordExcusesNoFold(t *testing.T) {
	type (
		fine[Word any] struct {
			Cents int64
			In    Word
		}
		withTax[Word any] struct {
			Cents, Tax int64
			In         Word
		}
		untaxed withTax[phase]
	)
	actor.SameMeaning[put[untaxed], put[fine[stage]]]()
	net, tax := message[fine[stage]](), message[withTax[stage]]()
	folded := message[fine[stage]](convert[withTax[phase], fine[stage]]())
	retyped, grown := message[fine[phase]](convert[fine[stage], fine[phase]]()), message[withTax[phase]](convert[fine[stage], withTax[phase]]())
	checkVerdicts(t, []verdictCase{
		{"a fold from a copy of the enum", history(net, tax), folded, "refused actor.SameMeaning"},
		{"the same over schemas of version 11", upgraded(net, tax), folded, "refused actor.SameMeaning"},
		{"a fold to another word", history(net, tax), message[fine[netip.Addr]](convert[withTax[stage], fine[netip.Addr]]()), "refused actor.SameMeaning"},
		{"a declared fold", history(net, tax), message[fine[stage]](convert[untaxed, fine[stage]]()), "admitted"},
		{"the upgrade of a fold", before12(net, tax, folded), folded, "admitted"},
		{"a rollback after that", upgraded(net, tax, folded), net, "refused"},
		{"a retype alone", history(net), retyped, "admitted"},
		{"a retype after a new field", history(net, tax), message[withTax[phase]](convert[withTax[stage], withTax[phase]]()), "admitted"},
		{"a retype with a new field", history(net), grown, "admitted"},
		{"a new field after a retype", history(net, retyped), grown, "admitted"},
		{"the rollback of that field", history(net, retyped, grown), retyped, "warned"},
		{"a rollback over both", history(net, retyped, grown), net, "warned"},
	})
}

func TestOmittedZeroOfVersion11StaysOmitted(t *testing.T) {
	type (
		Terms struct {
			Rate int `json:",omitempty"`
		}
		Pointing struct {
			Rate *int `json:",omitempty"`
		}
		embedding struct{ *Terms }
		both      struct{ *Pointing }
		grown     struct {
			*Terms
			Note string
		}
		two[V any] struct {
			A embedding
			B []V
		}
	)
	first, pointer := state[embedding](), state[Pointing]()
	checkVerdicts(t, []verdictCase{
		{"a pointer", upgraded(first), pointer, `refused "Is.Rate" is now a pointer`},
		{"one behind the embedded one", upgraded(first), state[both](), "refused is now a pointer"},
		{"one in an item", upgraded(items[embedding]()), items[Pointing](), "refused is now a pointer"},
		{"one in a type's second use", upgraded(state[two[embedding]]()), state[two[Pointing]](), "refused Is.B[].Rate"},
		{"one in the old type of a Migrate", upgraded(first), state(migrate[Pointing, cents]()), "refused is now a pointer"},
		{"one over an older schema", must.Get(upgraded(first, state[grown]()).Without(state[grown]()[0].Name())), pointer, "refused is now a pointer"},
		{"a restart", upgraded(first), first, "admitted"},
		{"a new field", upgraded(first), state[grown](), "admitted"},
		{"a Migrate", upgraded(first), state(migrate[embedding, Pointing]()), "admitted"},
		{"a pointer in a new cluster", must.Get(gate.Parse(first.Founding(gate.LeavesVersion))).With(first), pointer, "admitted"},
		{"a rollback to the pointer that version 11 had", upgraded(pointer).With(first), pointer, "admitted"},
	})
	for _, old := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := &register{record: before12(first).String(), old: old}
			g, _ := r.start(t, before12(first), first)
			time.Sleep(time.Second)
			if record := must.Get(g.Record(t.Context())); (record.String() == before12(first).String()) != old || record.Knows(pointer) != old {
				t.Errorf("before that version: %v; the record is %v", old, record)
			}
		})
	}
}
