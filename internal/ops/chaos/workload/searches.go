package workload

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// ByDigit is an index that some of the nodes may lack, or all. They must all have [freight.ByStatus].
var ByDigit = actor.Index(checker.ByDigit, 1, func(s freight.Shipment) (string, bool) { return checker.DigitOf(s.Status) })

// keepSearching queries the indexes until the readers finish, and then until it has had all that have a status.
func (rs *Readers) keepSearching(r *rand.Rand) {
	for !rs.finishing.Load() {
		digit := r.IntN(10)
		s := checker.Search{Index: checker.ByDigit, From: fmt.Sprint(digit), To: fmt.Sprint(min(digit+r.IntN(3), 9))}
		if r.IntN(2) == 0 {
			s = checker.Search{Index: checker.ByStatus, From: "scan-" + s.From, To: "scan-" + s.To + "~"}
		}
		rs.search(r, s, []string{"count=true", "limit=3", "limit=1000"}[r.IntN(3)])
		sleep(rs.ctx, time.Duration(r.Int64N(int64(time.Second))))
	}
	for rs.ctx.Err() == nil && !rs.search(r, checker.Search{Index: checker.ByStatus, From: "scan-", To: "scan-~"}, "limit=1000") {
		sleep(rs.ctx, firstBackoff*5)
	}
	rs.search(r, checker.Search{Index: checker.ByDigit, From: "0", To: "9"}, "limit=1000")
}

// searchRequests is how many a search makes before it gives up.
const searchRequests = 10

// search takes each page from another node, and reports whether it has come to an end.
func (rs *Readers) search(r *rand.Rand, s checker.Search, what string) (ended bool) {
	w, cursor := rs.w, ""
	for try := 0; try < searchRequests && !ended && (try == 0 || cursor != ""); try++ {
		node, call := w.Nodes[r.IntN(len(w.Nodes))], w.Recorder.Now()
		url := fmt.Sprintf("%s/v1/indexes/shipment/%s?gte=%s&lte=%s&%s&cursor=%s", node.URL, s.Index, s.From, s.To, what, cursor)
		status, body := w.exchange(rs.ctx, url, http.Header{}, nil, patience)
		var page checker.SearchPage
		lacking := s.Index == checker.ByDigit && status == http.StatusNotFound
		if json.Unmarshal(body, &page) == nil && status != http.StatusServiceUnavailable && page.Code != api.CodeOverloaded && !lacking {
			page.Node, page.Call, page.Return, page.Status = node.Name, call, w.Recorder.Now(), status
			s.Pages, cursor, ended = append(s.Pages, page), page.Cursor, page.Cursor == ""
		}
		sleep(rs.ctx, firstBackoff*5)
	}
	if len(s.Pages) > 0 {
		w.Recorder.Search(s)
	}
	return ended
}
