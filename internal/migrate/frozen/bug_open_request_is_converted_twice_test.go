package frozen_test

import (
	"context"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
)

func TestBugOpenRequestIsConvertedTwice(t *testing.T) {
	type (
		first struct {
			Status string
			Active bool `json:",omitempty"`
		}
		second struct{ Status string }
		third  struct{ Status, Holder string }
	)
	fold := actor.Convert(func(old first) (third, error) {
		return third{Status: map[bool]string{true: old.Status, false: "closed"}[old.Active]}, nil
	})
	try := func(request any, earlier ...actor.Conversion) string {
		echo := func(_ context.Context, _ string, r third) (string, error) { return r.Status, nil }
		services, err := actor.Services(actor.Service[third, string]("cards").Provide(echo, actor.Limits{}, earlier...))
		wantNoError(t, "providing", err)
		data, _ := frozen.EncodeStamped(request)
		result, err := services["cards"].Try(t.Context(), "key", data)
		if err != nil {
			return err.Error()
		}
		return string(result.Data)
	}
	asItIs := actor.Convert(func(old second) (third, error) { return third{Status: old.Status}, nil })
	for _, c := range [][2]string{
		{try(second{"open"}, fold), "add a Convert from the type that wrote it"},
		{try(second{"open"}, fold, asItIs), `"open"`},
		{try(first{Status: "open"}, fold), `"closed"`},
		{try(third{Status: "open"}, fold), `"open"`},
	} {
		if !strings.Contains(c[0], c[1]) {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}
