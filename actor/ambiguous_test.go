package actor_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Both forms of a permit leave their flag out when it is false, and there it means the opposite.
type (
	barrier  struct{ Passed []bool }
	permitV1 struct {
		Blocked bool `json:",omitempty"`
	}
	permit struct {
		Allowed bool `json:",omitempty"`
	}
	// A toll's two forms agree about zero.
	tollV1 struct {
		Cents int `json:",omitempty"`
	}
	toll struct {
		Amount int `json:",omitempty"`
	}
	issuePermit struct {
		Allowed bool
		Place   string
	}
)

const permits actor.Collection[barrier, string, permit] = "permits"

func (m permit) Apply(t *actor.Turn[barrier]) error {
	t.State.Passed = append(t.State.Passed, m.Allowed)
	return nil
}

func (toll) Apply(*actor.Turn[barrier]) error { return nil }

func (m issuePermit) Apply(t *actor.Turn[barrier]) error {
	switch p := (permit{m.Allowed}); m.Place {
	case "item":
		permits.Put(t, "p", p)
	case "mail":
		actor.Send(t, "other", p)
	case "timer":
		t.SetTimer("later", 0, p)
	}
	return nil
}

func TestValueOfEitherFormIsNeverGuessed(t *testing.T) {
	invert := actor.Convert(func(old permitV1) (permit, error) { return permit{!old.Blocked}, nil })
	types, err := actor.Registry(actor.Define("barrier", actor.On[permit]("permit", invert), actor.Holds(permits, invert), actor.On[issuePermit]("issue"),
		actor.On[toll]("toll", actor.Convert(func(old tollV1) (toll, error) { return toll{old.Cents}, nil }))))
	if err != nil {
		t.Fatal(err)
	}
	run := func(message, body string, stored bool) string {
		out, err := types["barrier"].Handlers[message].Run(app.Input{Body: []byte(body), Stored: stored})
		return fmt.Sprint(shown(t, types["barrier"], out.State), " ", err)
	}
	for _, c := range [][2]string{
		{run("permit", `{}`, true), "could be that of"},
		{run("permit", `{}`, false), "either of two forms"},
		{run("permit", `{"Blocked":true}`, true), "[false]"},
		{run("permit", `{"Allowed":true}`, true), "[true]"},
		{run("permit", `{"Allowed":false}`, false), "[false]"},
		{run("toll", `{}`, true), "<nil>"},
		{run("toll", `{}`, false), "<nil>"},
		// Such a value may be saved now, since its schema says which it is.
		{run("issue", `{"Allowed":false,"Place":"item"}`, false), "<nil>"},
		{run("issue", `{"Allowed":false,"Place":"mail"}`, false), "<nil>"},
		{run("issue", `{"Allowed":false,"Place":"timer"}`, false), "<nil>"},
		{run("issue", `{"Allowed":true,"Place":"item"}`, false), "<nil>"},
	} {
		if !strings.Contains(c[0], c[1]) {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}
