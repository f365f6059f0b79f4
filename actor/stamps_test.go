package actor_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

func TestStampChoosesTheForm(t *testing.T) {
	d := &depot{t: t, stamp: true}
	kept := actor.Convert(func(old looseLabel) (l label, _ error) {
		l.To.City = old.To["City"]
		return l, nil
	})
	put(d, flatLabel{struct{ City, Flat string }{"Oslo", "4B"}})
	_, err := get[label](d, kept)
	wantNewer(t, "a new field", err)

	put(d, looseLabel{map[string]string{"City": "Oslo", "Flat": "4B"}})
	if l, err := get[label](d, kept); err != nil || l.To.City != "Oslo" {
		t.Errorf("a map with the same JSON is read as %+v, %v", l, err)
	}

	put(d, permitV1{})
	if p, err := get[permit](d, actor.Convert(func(old permitV1) (permit, error) { return permit{!old.Blocked}, nil })); err != nil || !p.Allowed {
		t.Errorf("a value whose JSON is that of either form is read as %+v, %v", p, err)
	}
}

func TestStampsWaitForTheirVersion(t *testing.T) {
	for _, stamp := range []bool{false, true} {
		d := &depot{t: t, stamp: stamp}
		put(d, bill{9})
		for _, r := range d.rows.Changes() {
			if _, parts := app.CutStamp(r.Value); (parts != nil) != stamp {
				t.Errorf("with stamps %v, %s is %q", stamp, r.Name, r.Value)
			}
		}
	}
}

func TestStampsCountAgainstNoLimit(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, strings.Repeat("-", actor.MaxValueBytes-len(`""`)))

	type sparse struct {
		A int `json:"a_name_that_is_long_enough_for_the_shape_to_outweigh_the_value,omitzero"`
		B int `json:"another_name_that_is_long_enough_for_the_shape_to_outweigh_the_value,omitzero"`
	}
	const many actor.Collection[Vault, string, sparse] = "many"
	d.rows = app.Overlay{}
	wantNoError(t, "a full turn", d.turn(func(t *actor.Turn[Vault]) {
		for i := range limits.Output / 270 {
			many.Put(t, fmt.Sprint(i), sparse{})
		}
	}, actor.Holds(many)))
	if out := (app.Output{Rows: d.rows.Changes()}); out.Size() > limits.Output || out.SizeWithStamps() > limits.Output+3*limits.Body {
		t.Errorf("it takes %d bytes, and %d with stamps", out.Size(), out.SizeWithStamps())
	}
}

// wordy is a message whose shape takes about as much as its scope.
type wordy struct {
	A int `json:"a_name_that_is_long_enough_for_the_shape_to_matter_in_a_full_turn,omitzero"`
}

func (wordy) Apply(*actor.Turn[Vault]) error { return nil }

func TestStampsLeaveRoomForScopes(t *testing.T) {
	onErrand = func(t *actor.Turn[Vault]) {
		for i := range limits.Output / 280 {
			actor.Send(t, actor.Key[Vault](fmt.Sprint(i)), wordy{})
		}
	}
	in := input("{}", app.State{})
	in.Stamp = true
	out, err := compile(t, actor.Define("gauge", actor.On[errand]("errand"), actor.On[wordy]("wordy"))).Handlers["errand"].Run(in)
	if size := out.SizeWithStamps() + out.SizeOfScopes(); err != nil || out.Size() > limits.Output || size > limits.Output+3*limits.Body {
		t.Errorf("it takes %d bytes, and %d with stamps and scopes: %v", out.Size(), size, err)
	}
}
