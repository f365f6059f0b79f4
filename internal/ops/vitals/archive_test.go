package vitals

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestFindingsAboutTheArchive(t *testing.T) {
	const dayMs = 24 * 3600 * 1000
	schedule, _ := api.ArchiveSchedule{}.Or(api.ArchiveSchedule{})
	fresh, stale := api.ArchiveReport{HasCut: true, CutAgeMs: 900}, api.ArchiveReport{HasCut: true, CutAgeMs: 62_000}
	for _, c := range []struct {
		nodes []api.ArchiveReport
		want  string
	}{
		{nil, ""},
		{[]api.ArchiveReport{stale, fresh, {CutAgeMs: 500}}, "note archive"},
		{[]api.ArchiveReport{{CutAgeMs: 500}, stale}, "warning archive_behind"},
		{[]api.ArchiveReport{{CutAgeMs: 500}}, "warning archive_behind"},
		{[]api.ArchiveReport{fresh, {OldestAgeMs: 10 * dayMs}}, "note archive"},
		{[]api.ArchiveReport{fresh, {OldestAgeMs: 10*dayMs + 1}}, "note archive, warning archive_unpruned"},
	} {
		reports := map[string]*api.Report{"without": {}}
		for i, r := range c.nodes {
			r.Archiving = api.Archiving{Place: "/archive", ArchiveSchedule: schedule}
			reports[fmt.Sprint(i)] = &api.Report{Archive: &r}
		}
		var got []string
		for _, f := range archiveFindings(reports) {
			got = append(got, fmt.Sprint(f.Severity, " ", f.Check))
		}
		if strings.Join(got, ", ") != c.want {
			t.Errorf("%+v: got %q, want %q", c.nodes, got, c.want)
		}
	}
}
