package gateway

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A client library repeats a message in doubt by itself, however long that takes. It knows neither the retention nor
// which messages have ForgetID, so it says how old each doubt is, and a repeat that could outlast its id is stopped here.

// rejectOutlived gives a result to each send that its actor might take for a new one, and makes it nil.
func (g *Gateway) rejectOutlived(x *exchange, sends []*api.Send, results []api.Result) {
	header, bad := optionalHeader(x.r.Header, api.HeaderDoubt)
	var ages []time.Duration
	if header != "" {
		ages, bad = parseAges(header, len(sends))
	}
	// One number speaks for a whole batch. But in a frame it may be from a Go client that leaves out the zeros after it.
	if kind := x.r.Header.Get("Content-Type"); len(ages) == 1 && kind != api.FrameType && kind != api.ChainsType {
		ages = slices.Repeat(ages, len(sends))
	}
	for i, s := range sends {
		err := bad
		if s != nil && i < len(ages) && ages[i] > 0 {
			err = g.checkAge(s, ages[i]+time.Second+time.Until(x.work)) // ages are rounded down
		}
		if s != nil && err != nil {
			sends[i], results[i].Err = nil, err
		}
	}
}

// checkAge fails if the id of a send may be gone so long after its turn. A send that this release rejects is only looked up.
// One whose id this release keeps may have been applied by another, so its host must judge it.
func (g *Gateway) checkAge(s *api.Send, age time.Duration) *api.Error {
	if s.Rejection != nil || g.Retention == nil {
		return nil
	}
	switch retention := g.Retention(); {
	case retention == 0:
		return api.Errorf(api.CodeUnavailable, "this node has not yet heard of its cluster; retry with the same id")
	case age > retention && s.Message != api.EraseMessage && g.Types[s.Type].Handlers[s.Message].ForgetID:
		return api.ErrOutlivedID
	case age > retention:
		s.OldDoubt = age
	}
	return nil
}

func parseAges(header string, sends int) (ages []time.Duration, _ *api.Error) {
	for text := range strings.SplitSeq(header, ",") {
		seconds, err := strconv.ParseUint(strings.TrimSpace(text), 10, 32)
		if err != nil || len(ages) == sends {
			return nil, invalid("%s must be a whole number of seconds, or one for each send with commas between them", api.HeaderDoubt)
		}
		ages = append(ages, time.Duration(seconds)*time.Second)
	}
	return ages, nil
}
