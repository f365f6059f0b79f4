package gate_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/must"
)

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
