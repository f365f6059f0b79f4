package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"
)

const indexed = 60

var statuses = []string{"held", "cleared", "gone"}

// A filing is what the only sender of an indexed shipment knows of it. Its status is empty while a send is open.
type filing struct {
	status string
	sends  int
}

var index struct {
	sync.Mutex
	filings         [indexed]filing
	queries, judged int
}

func indexedKey(i int) string { return fmt.Sprint("i", i) }

// refile gives a shipment a new status.
func refile(i int) {
	index.Lock()
	index.filings[i] = filing{sends: index.filings[i].sends + 1}
	index.Unlock()
	s, status := newSend(indexedKey(i)), pick(statuses)
	s.Message, s.Body = "carrier_event", fmt.Sprintf(`{"code":%q}`, status)
	for !s.try(pick(all()), timeout()) {
		if sleep(0.05); stopping.Load() {
			return
		}
	}
	index.Lock()
	index.filings[i].status = status
	index.Unlock()
	sleep(rand.Float64())
}

// query asks any node for each page, and judges the shipments that were left alone meanwhile.
func query() {
	sleep(0.05)
	index.Lock()
	before := index.filings
	index.Unlock()
	status, found := pick(statuses), map[string]int{}
	for cursor, more := "", true; more; {
		a := insist("GET", fmt.Sprintf("/v1/indexes/shipment/status?eq=%s&limit=%d&cursor=%s", status, pick([]int{7, 100}), url.QueryEscape(cursor)), "", "")
		if a.Status != 200 {
			violation("index", "a query got %d %s", a.Status, a.raw)
			return
		}
		var page struct {
			Actors []struct{ Key string }
			Cursor string
		}
		must(json.Unmarshal(a.raw, &page))
		for _, actor := range page.Actors {
			found[actor.Key]++
		}
		cursor, more = page.Cursor, page.Cursor != ""
	}
	index.Lock()
	defer index.Unlock()
	index.queries++
	for i, f := range before {
		if f.status == "" || f != index.filings[i] {
			continue
		}
		index.judged++
		if times := found[indexedKey(i)]; times > 1 || (times == 1) != (f.status == status) {
			violation("index", "%s is %s, and a query for %s has it %d times", indexedKey(i), f.status, status, times)
		}
	}
}

func checkIndex() {
	if say("checked %d shipments in %d queries", index.judged, index.queries); index.judged == 0 {
		violation("index", "no query could be judged")
	}
}
