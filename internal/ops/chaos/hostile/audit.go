package hostile

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/rogue"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
)

const (
	auditors   = 8
	auditEvery = 500 * time.Millisecond
	// lastLook is the time for reading the actors that are still owed turns, once the wait for those is over.
	lastLook = checker.ResumeWithin
)

// auditAll reads each actor back once it has had the turns that it is owed, or else when ctx ends.
func auditAll(ctx context.Context, c *client, roles []role, r *rand.Rand) []checker.Audit {
	reading, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	var all []*auditor
	for _, role := range roles {
		all = append(all, &auditor{client: c, role: role, Audit: checker.Audit{Actor: role.actor.String(), Unreadable: "there was no time to try"}})
	}
	for open := len(all) > 0; open; {
		overdue := ctx.Err() != nil
		if overdue {
			defer time.AfterFunc(lastLook, stop).Stop()
		}
		var wg sync.WaitGroup
		first := r.IntN(len(c.nodes))
		for w := range auditors {
			wg.Go(func() {
				for i := w; i < len(all) && reading.Err() == nil; i += auditors {
					all[i].visit(reading, c.nodes[(first+i)%len(c.nodes)], overdue)
				}
			})
		}
		wg.Wait()
		open = slices.ContainsFunc(all, func(a *auditor) bool { return a.Unreadable != "" }) && sleep(reading, auditEvery)
	}

	audits := make([]checker.Audit, len(all))
	for i, a := range all {
		audits[i] = a.Audit
	}
	return audits
}

// auditor reads one actor back. It is done when Unreadable is empty.
type auditor struct {
	checker.Audit
	client *client
	role   role
}

func (a *auditor) visit(ctx context.Context, node workload.Node, overdue bool) {
	if a.Unreadable == "" {
		return
	}
	if err := a.read(ctx, node, overdue); err == nil {
		a.Unreadable = ""
	} else if ctx.Err() == nil {
		a.Unreadable = brief(err.Error())
	}
}

func (a *auditor) read(ctx context.Context, node workload.Node, overdue bool) error {
	if err := a.readJournal(ctx, node, a.role.turns); err != nil {
		return err
	} else if len(a.Turns) < a.role.turns && !overdue {
		return fmt.Errorf("it has had %d turns of %d", len(a.Turns), a.role.turns)
	}
	var read struct {
		Position int
		State    rogue.View
	}
	if err := a.client.get(ctx, node, actorPath(a.role.actor), longPatience, &read); err != nil {
		return err
	}
	if err := a.readJournal(ctx, node, read.Position); err != nil {
		return err
	}
	state := cmp.Or(read.State.V2, read.State.V1)
	if state == nil || len(a.Turns) != read.Position {
		return fmt.Errorf("its state is %+v at position %d, and its journal has %d turns", read.State, read.Position, len(a.Turns))
	}
	a.Trail, a.Remains = state.Trail, checker.Remains{Blob: digest(state.Blob), Depth: state.Tree.Depth()}
	if a.role.items {
		return a.readItems(ctx, node)
	}
	return nil
}

// readJournal reads on until it has that many turns, or there are no more.
func (a *auditor) readJournal(ctx context.Context, node workload.Node, turns int) error {
	for len(a.Turns) < turns {
		var page api.History
		path := fmt.Sprintf("%s/history?from=%d", actorPath(a.role.actor), len(a.Turns)+1)
		if err := a.client.get(ctx, node, path, longPatience, &page); err != nil || len(page.Turns) == 0 {
			return err
		}
		for _, t := range page.Turns {
			var d rogue.Deed
			if err := json.Unmarshal(t.Body, &d); err != nil || int(t.Position) != len(a.Turns)+1 {
				return fmt.Errorf("where turn %d belongs there is turn %d, with the body %.100s", len(a.Turns)+1, t.Position, t.Body)
			}
			turn := checker.AuditedTurn{Name: d.Name, Copy: d.Copy, ID: t.ID, Body: digestDeed(d), Outcome: t.Outcome}
			if t.Result != nil {
				turn.Result.Outcome = t.Result.Outcome
			}
			a.Turns = append(a.Turns, turn)
		}
	}
	return nil
}

func (a *auditor) readItems(ctx context.Context, node workload.Node) error {
	var sum itemSum
	var page api.Items
	for after, more := "", true; more; more = after != "" {
		page = api.Items{}
		path := actorPath(a.role.actor) + "/collections/" + rogue.Collection + "?after=" + url.QueryEscape(after)
		if err := a.client.get(ctx, node, path, longPatience, &page); err != nil {
			return err
		}
		for _, item := range page.Items {
			var value string
			if err := json.Unmarshal(item.Value, &value); err != nil {
				return err
			}
			sum.add(item.Key, value)
		}
		after = page.Next
	}
	if page.Length != sum.items {
		return fmt.Errorf("its collection has the length %d, and %d items", page.Length, sum.items)
	}
	a.Remains.Items = sum.digest
	return nil
}

// itemSum is the digest of a collection, taken item by item in their order.
type itemSum struct {
	items  int
	digest checker.Digest
}

func (s *itemSum) add(key, value string) {
	s.items++
	s.digest = checker.Digest(xxhash.Sum64String(fmt.Sprint(s.digest, len(key), key, xxhash.Sum64String(value))))
}
