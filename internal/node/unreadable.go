package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// surveyWait is how long a report waits for the survey of a shard that has just come. Its asker allows 900 ms.
	surveyWait = 400 * time.Millisecond
	// Only another host can write what this build cannot read, so a survey holds while the shard stays. But an actor may be erased, or mail be parked.
	resurveyAfter = 30 * time.Second
	surveyTimeout = time.Minute
)

// unreadable finds the values that this node hosts and that its build cannot read, as after a rollback.
// Their actors may be asleep, so no failure shows them. Like all vitals, it works only while somebody looks,
// or while the node stands in for another.
type unreadable struct {
	life *life

	mu      sync.Mutex
	surveys map[api.Hosted]shardSurvey
	running chan struct{} // closed when the pass ends; nil if none is under way
}

func newUnreadable(l *life) *unreadable {
	return &unreadable{life: l, surveys: map[api.Hosted]shardSurvey{}}
}

type shardSurvey struct {
	found []api.Unreadable
	at    time.Time
}

// describe never waits for longer than surveyWait.
func (u *unreadable) describe(r *api.Report) {
	hosting := u.life.host.Hosting()
	suspects := u.life.gate.Suspects()
	if done := u.refresh(hosting); done != nil && suspects {
		select {
		case <-done:
		case <-time.After(surveyWait):
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	var found []api.Unreadable
	r.Suspects, r.Surveying = suspects, false
	for _, h := range hosting {
		s, surveyed := u.surveys[h]
		found, r.Surveying = append(found, s.found...), r.Surveying || suspects && !surveyed
	}
	if len(found) == 0 { // a sample may miss them
		found = u.life.host.Outdated()
	}
	r.Unreadable = api.SumUnreadable(found)
}

// Outdated makes the life a [directory.Load]. It waits for no survey, since it is soon asked again.
func (l *life) Outdated() (outdated bool, shards []ident.Shard) {
	if !l.gate.Suspects() {
		return false, nil
	}
	u, hosting, table := l.unreadable, l.host.Hosting(), l.directory.Table()
	lent := slices.DeleteFunc(slices.Clone(hosting), func(h api.Hosted) bool {
		s := table.Shard(h.Shard)
		return s == nil || s.Replicas[0] == l.self.ID
	})
	if len(lent) > 0 {
		u.refresh(hosting)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, h := range lent {
		if len(u.surveys[h].found) > 0 {
			shards = append(shards, h.Shard)
		}
	}
	return true, shards
}

// refresh begins a pass over the shards whose survey is missing or old, unless one is under way.
func (u *unreadable) refresh(hosting []api.Hosted) (done <-chan struct{}) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.surveys, func(h api.Hosted, _ shardSurvey) bool { return !slices.Contains(hosting, h) })
	due := slices.DeleteFunc(slices.Clone(hosting), func(h api.Hosted) bool { return time.Since(u.surveys[h].at) < resurveyAfter })
	if u.running == nil && len(due) > 0 {
		u.running = make(chan struct{})
		go u.pass(due)
	}
	return u.running
}

func (u *unreadable) pass(shards []api.Hosted) {
	for _, h := range shards {
		if found, err := u.survey(h.Shard); err == nil {
			u.mu.Lock()
			u.surveys[h] = shardSurvey{found, time.Now()}
			u.mu.Unlock()
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	close(u.running)
	u.running = nil
}

func (u *unreadable) survey(id ident.Shard) ([]api.Unreadable, error) {
	shard := u.life.directory.Table().Shard(id)
	if shard == nil {
		return nil, api.Errorf(api.CodeUnavailable, "the table does not have shard %d yet", id)
	}
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	s, err := u.life.gate.Survey(ctx, func(ctx context.Context, refs [][]byte) (api.Values, error) {
		counted, _, err := u.life.host.Census(ctx, shard.Range, refs)
		return counted, err
	})
	return s.Unreadable, err
}
