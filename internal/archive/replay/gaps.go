package replay

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Gap is a time for which the archive lacks some of a shard's log. What was done then is only in the rows of a base.
type Gap struct {
	Slices      ident.Range
	From, Until time.Time
}

// Gaps is the error of a list that is not whole.
type Gaps []Gap

// with adds those that end at a record: each generation that begins there, and goes on from no parent's log.
func (gaps Gaps) with(before, r *archive.Record) Gaps {
	known := make(map[uint64]bool, len(before.Generations))
	for _, g := range before.Generations {
		known[g.ID] = true
	}
	for _, g := range r.Generations {
		if known[g.ID] || g.Source != nil && len(g.Source.Parents) > 0 {
			continue
		}
		// The logs are whole as far as the last cut.
		gap := Gap{g.Range(), before.Cut.From, r.Time}
		same := func(other Gap) bool { return other.Slices == gap.Slices && other.From.Equal(gap.From) }
		gaps = append(slices.DeleteFunc(gaps, same), gap)
	}
	return gaps
}

func (gaps Gaps) Error() string {
	const shown = 20
	var text strings.Builder
	text.WriteString("the list of erasures and calls is not whole, since the archive has gaps in these logs:")
	for _, g := range gaps[:min(len(gaps), shown)] {
		fmt.Fprintf(&text, "\n  slices %d to %d, from %s until %s", g.Slices.Start, g.Slices.End-1,
			archive.Stamp(g.From), archive.Stamp(g.Until))
	}
	if len(gaps) > shown {
		fmt.Fprintf(&text, "\n  and %d more, until %s", len(gaps)-shown, archive.Stamp(gaps[len(gaps)-1].Until))
	}
	text.WriteString("\nA cut from after a gap has what was done in it")
	return text.String()
}
