package directory

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// The directory's own majority may be a few nodes on the smaller side of a cut, which keep their lease
// for some seconds. If they could admit or remove several nodes in that time, they would be a majority
// of their new roster while the other side was one of the old. So the roster takes one step, and then
// waits until a quorum has it. placement/quorum.go has the argument.

const (
	// rosterPatience leaves time to tell a caller why its change has to wait.
	rosterPatience = callTimeout - time.Second
	settlePoll     = 25 * time.Millisecond
	settlePollMax  = time.Second
)

var errUnsettled = errors.New("the roster's last change has not settled")

// changeRoster is [controller.submit] for a change that may admit or retire a member.
func (c *controller) changeRoster(ctx context.Context, change func(*placement.Table) (placement.Rows, error)) error {
	step := func(t *placement.Table) (placement.Rows, error) {
		rows, err := change(t)
		var subject ident.Node // in a replacement, the new disk
		for _, m := range rows.Members {
			if t.Member(m.ID) == nil || m.State == placement.Retired && subject == 0 {
				subject = m.ID
			}
		}
		switch {
		case err != nil || subject == 0:
			return rows, err
		case t.Changing != 0:
			return placement.Rows{}, errUnsettled
		}
		if len(rows.Members) == 1 && t.Member(subject) == nil {
			c.lastAdmitted = time.Now()
		}
		rows.Settings = new(t.Settings)
		rows.Settings.Changing = subject
		return rows, nil
	}
	for deadline := time.Now().Add(rosterPatience); ; {
		changed := c.Changed()
		if err := c.submit(ctx, step); !errors.Is(err, errUnsettled) {
			return err
		}
		if !pause(ctx, time.Until(deadline), changed, nil) || !time.Now().Before(deadline) {
			return api.Errorf(api.CodeOverloaded, "the roster changes by one node at a time, and most nodes have yet to confirm the last change; "+
				"if this lasts, start those that are down, or mend the network")
		}
	}
}

// settleRoster ends each change of the roster once a quorum has saved it.
func (c *controller) settleRoster(ctx context.Context) {
	for ctx.Err() == nil {
		changed, t := c.Changed(), c.Table()
		if t.Changing != 0 && c.awaitQuorum(ctx, t, changed) {
			_ = c.submit(ctx, func(now *placement.Table) (rows placement.Rows, _ error) { // a failure is tried again
				if now.Changing == t.Changing && now.Seated(t.Changing) == t.Seated(t.Changing) {
					rows.Settings = new(now.Settings)
					rows.Settings.Changing = 0
				}
				return rows, nil
			})
		}
		wait := idleRound
		if t.Changing != 0 {
			wait = watchfulRound
		}
		pause(ctx, wait, changed, nil)
	}
}

// awaitQuorum reports whether a quorum has that version of the table, or a later one. It
// asks until that is so, or until a later one has another roster.
func (c *controller) awaitQuorum(ctx context.Context, t *placement.Table, changed <-chan struct{}) bool {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	saved := make(chan ident.Node, len(t.Members))
	for _, m := range t.Members {
		asking.Go(func() {
			for wait := settlePoll; m.ID != c.Self.ID && !c.hasSaved(ctx, m.ID, t.Version); wait = min(2*wait, settlePollMax) {
				if !pause(ctx, wait, nil, nil) {
					return
				}
			}
			saved <- m.ID
		})
	}
	for have := map[ident.Node]bool{}; !t.Quorum(func(n ident.Node) bool { return have[n] }); {
		select {
		case n := <-saved:
			have[n] = true
		case <-changed:
			if changed = c.Changed(); !slices.Equal(memberIDs(c.Table().Members), memberIDs(t.Members)) {
				return false // by a recovery
			}
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// hasSaved asks a node whether it has that version, and has it fetch it if not.
func (c *controller) hasSaved(ctx context.Context, n ident.Node, version uint64) bool {
	if !c.members.View().Alive(n) {
		return false
	}
	a, err := c.call(ctx, n, &pb.Request{Kind: &pb.Request_Nudge{Nudge: version}})
	return err == nil && a.Version >= version
}
