package gateway

import (
	"context"
	"strconv"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// parkedPages is a cluster whose hold "old" has ended.
type parkedPages struct {
	Calls
	Parking
	pages []api.StuckList
}

func (parkedPages) Released(hold string) bool { return hold == "old" }

func (p parkedPages) ListStuck(_ context.Context, _ bool, after string) (api.StuckList, error) {
	i, _ := strconv.Atoi(after)
	page := p.pages[i]
	if i+1 < len(p.pages) {
		page.Next = strconv.Itoa(i + 1)
	}
	return page, nil
}

func TestOnlyDoubtfulMailKeepsCallsHeld(t *testing.T) {
	others := api.StuckList{Messages: []api.Stuck{{From: "a/1"}, {Doubt: api.ErasedAnswer}, {Doubt: api.KeyMayDiffer}}}
	doubtful := api.StuckList{Messages: []api.Stuck{{From: "a/1", Doubt: api.Lost}}}
	silent := api.StuckList{Unreachable: []ident.Shard{3}}
	for name, c := range map[string]struct {
		hold  string
		pages []api.StuckList
		want  api.Code
	}{
		"failing mail and doubtful calls": {"new", []api.StuckList{others, {}}, ""},
		"doubtful mail on a later page":   {"new", []api.StuckList{others, {}, doubtful}, api.CodeConflict},
		"a shard that does not answer":    {"new", []api.StuckList{others, silent}, api.CodeUnavailable},
		"a release that is repeated":      {"old", []api.StuckList{doubtful}, ""},
	} {
		cluster := parkedPages{pages: c.pages}
		err := refuseDoubtfulMail(t.Context(), cluster, cluster, c.hold)
		if (err == nil) != (c.want == "") || err != nil && !api.HasCode(err, c.want) {
			t.Errorf("with %s: got %v, want %q", name, err, c.want)
		}
	}
}
