package stage

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// stream follows one watch until it ends, falls silent or is over. It goes on from
// the id last, and returns the last id that it was given.
func (s *stage) stream(n *node, actor string, last int64, over *atomic.Bool, headers ...string) (record.Event, int64) {
	const patience = 4 * time.Second // a sound node says something every second
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	if last > 0 {
		headers = append(headers, "Last-Event-ID", strconv.FormatInt(last, 10))
	}
	e := record.Event{Kind: record.Watch, Start: record.Now(), Node: n.name, Actor: actor}
	if response, err := s.web.Do(s.newRequest(ctx, n, "GET", route(actor)+"/watch?from=1", "", 1000, headers...)); err == nil {
		defer response.Body.Close()
		e.Status = response.StatusCode
		fields := map[string]string{}
		for lines := bufio.NewScanner(response.Body); lines.Scan() && !over.Load(); {
			silence.Reset(patience)
			if lines.Text() != "" {
				name, value, _ := strings.Cut(lines.Text(), ": ")
				fields[name] = value
				continue
			}
			switch fields["event"] {
			case "turn":
				var t record.Turn
				s.decode(e.Status, []byte(fields["data"]), &t)
				e.Turns = append(e.Turns, t)
				last, _ = strconv.ParseInt(fields["id"], 10, 64)
			case "problem":
				e.Detail = fields["data"]
			}
			clear(fields)
		}
	}
	e.End = record.Now()
	return e, last
}

// startWatchers watches some shipments and accounts, and these actors, through any node until all is quiet.
func (s *stage) startWatchers(more []string) {
	var watchers sync.WaitGroup
	var over atomic.Bool
	for _, actor := range slices.Concat(shipments[:16], accounts[:4], more) {
		watchers.Go(func() {
			var token []string // which a restored cluster needs
			for last := int64(0); !over.Load(); sleep(0.1) {
				var e record.Event
				if e, last = s.stream(s.anyNode(), actor, last, &over, token...); len(e.Turns) > 0 {
					token = []string{"Keelhaul-Last-Token", fmt.Sprint(e.Turns[len(e.Turns)-1].Token)}
				}
				s.record.Add(e)
			}
		})
	}
	s.lastLook = append(s.lastLook, func() {
		sleep(2)
		over.Store(true)
		watchers.Wait()
	})
}

// standing are shipments that have state before any listing begins.
var standing = numbered("shipment/L", 100)

// startListers lists the shipments over and over, in pages so small that each listing spans a fault.
func (s *stage) startListers() {
	s.track(standing...)
	for _, shipment := range standing {
		s.insist(s.compose(shipment, "payment", object{"cents": 1}), s.anyNode)
	}
	type page struct {
		Actors []struct{ Key string }
		Next   string
	}
	s.loop(2, 0.1, func() {
		e := record.Event{Kind: record.Listing, Start: record.Now()}
		if walk(s, "/v1/actors/shipment?limit=9&", func(p page) string {
			for _, actor := range p.Actors {
				e.Names = append(e.Names, actor.Key)
			}
			return p.Next
		}) {
			s.record.Add(e)
		}
	})
}
