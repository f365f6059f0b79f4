package gate_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestRestoredRecordOfVersion11BarsTheReleaseBeforeAFold(t *testing.T) {
	type untaxed taxed
	actor.SameMeaning[put[untaxed], put[cents]]()
	actor.SameMeaning[put[untaxed], put[noted]]()
	net, tax, later := message[cents](), message[taxed](), message[noted]()
	folded, declared, renamed := message[cents](convert[taxed, cents]()), message[cents](convert[untaxed, cents]()), message[amount](convert[cents, amount]())
	restored := func(r gate.Record) gate.Record { return must.Get(gate.Parse(gate.Restored(r.String(), 11))) }
	retired := func(r gate.Record) gate.Record { return must.Get(r.Without(tax[1].Name())) }
	fold, deleted := restored(before12(net, tax, folded)), restored(retired(before12(net, tax, folded, later)))
	checkVerdicts(t, []verdictCase{
		{"the release before the fold", fold, net, "refused"},
		{"the same once the tax is retired", retired(fold), net, "refused the backup does not say"},
		{"a new release that lacks it", retired(fold), later, "refused the backup does not say"},
		{"the release that a withdrawn fold converts from", fold, tax, "warned converts from this one's type"},
		{"the fold", fold, folded, "admitted"},
		{"the fold with a new field", fold, message[noted](convert[taxed, noted]()), "refused begin to apply"},
		{"the same with the declaration", fold, message[noted](convert[untaxed, noted]()), "admitted"},
		{"a rollback after the fold has run", retired(fold).With(folded), net, "refused another meaning"},
		{"a deletion once it is declared", retired(fold).With(declared), net, "admitted"},
		{"a release that was recorded after the fold", deleted, later, "admitted"},
		{"one before the fold, over that", deleted, net, "refused the backup does not say"},
		{"the release before a rename", restored(before12(net, renamed)), net, "warned"},
		{"a backup of version 12", must.Get(gate.Parse(gate.Restored(retired(upgraded(net, tax, folded, net)).String(), 12))), net, "admitted"},
	})
	if got, want := deleted.With(later).String(), retired(before12(net, tax, folded, later)).With(later).String(); got != want {
		t.Errorf("once a release has run, the record is %s, and not %s", got, want)
	}
}
