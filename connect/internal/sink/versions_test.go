package sink

import (
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestOldFormIsRememberedWhicheverNodeHasShownIt(t *testing.T) {
	for name, c := range map[string]struct {
		saved      string
		node, host uint32
		saves      string
		troubled   bool
	}{
		"no Migrate":                    {"c", 0, 0, "c", false},
		"a copy after the deploy":       {"", 2, 2, "c card=2", false},
		"a copy from an old host":       {"", 2, 0, "c card=1-2", true},
		"a copy through an old node":    {"", 2, 3, "c card=2-3", true},
		"a turn from an old host":       {"c card=3", 3, 2, "c card=2-3", true},
		"a turn through an old node":    {"c card=2", 0, 2, "c card=2", true},
		"a turn after a second Migrate": {"c card=2", 3, 3, "c card=2-3", true},
		"a cursor that says nothing":    {"c", 2, 2, "c card=1-2", true},
		"a turn after a rollback":       {"c card=2", 0, 0, "c card=1-2", true},
		"a restart after a rollback":    {"c card=1-2", 0, 0, "c card=1-2", true},
		"a second try of the deploy":    {"c card=1-2", 2, 2, "c card=1-2", true},
	} {
		cursor, v := splitCursor(c.saved)
		page, a := client.FeedPage{StateVersions: versions{"card": c.node}}, api.FeedActor{Type: "card", StateVersion: c.host}
		if cursor == "" {
			page.Actors = []api.FeedActor{a}
		} else {
			page.Turns = []api.FeedTurn{{FeedActor: a}}
		}
		if v.note(page); v.behind("c") != c.saves || (v.trouble("s") != nil) != c.troubled {
			t.Errorf("%s: it saves %q, and says %v", name, v.behind("c"), v.trouble("s"))
		}
	}
}

func TestAStateThatAnotherBuildShowsOtherwiseAsksForARefill(t *testing.T) {
	for name, c := range map[string]struct {
		saved, node, host, saves string
		troubled                 bool
	}{
		"a deploy that changes no state":  {"c", "b", "", "c", false},
		"a copy":                          {"", "a", "a", "c card~a", false},
		"a copy from an old host":         {"", "b", "a", "c card~a", true},
		"a deploy, and no such turn":      {"c card~a", "b", "", "c card~a", true},
		"a deploy, and a turn":            {"c card~a", "b", "b", "c card~mixed", true},
		"its rollback":                    {"c card~mixed", "a", "a", "c card~mixed", true},
		"a node that knows nothing of it": {"c card~a", "", "", "c card~a", false},
	} {
		_, v := splitCursor(c.saved)
		v.note(client.FeedPage{
			StateForms: map[string]string{"card": c.node},
			Turns:      []api.FeedTurn{{FeedActor: api.FeedActor{Type: "card", StateForm: c.host}}},
		})
		if v.behind("c") != c.saves || (v.trouble("s") != nil) != c.troubled {
			t.Errorf("%s: it saves %q, and says %v", name, v.behind("c"), v.trouble("s"))
		}
	}
}
