package gate_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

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
