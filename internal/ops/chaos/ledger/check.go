package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

// model is a book as its turns should have left it.
type model struct {
	Book
	exists  bool
	entries map[string]int
	timers  map[string]bool
	turns   map[string]outcome // by id
	sorted  []string           // room for post, since the simulator collects no garbage
}

type outcome struct {
	position uint64
	refused  bool
	seen     *Seen
}

// route is a sender and a receiver of copies.
type route struct{ from, to string }

// Check waits for the load's work to finish, and judges it. Run must have returned.
func (l *Load) Check(ctx context.Context) error {
	if err := l.client.Flush(ctx); err != nil {
		return fmt.Errorf("ledger: sends are still unanswered: %w", err)
	}
	for {
		models, unfinished, err := l.replay()
		if err == nil && unfinished == nil {
			err = l.compare(ctx, models)
		}
		if err != nil {
			return fmt.Errorf("ledger: %w", err)
		} else if unfinished == nil {
			return nil
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("ledger: in the end, %w", unfinished)
		}
	}
}

// replay runs what was watched through the models. It tells what is wrong from
// what has only not happened yet.
func (l *Load) replay() (models map[string]*model, unfinished, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.watchFailure != nil {
		return nil, nil, l.watchFailure
	}
	models = map[string]*model{}
	posted, received := map[route][]int{}, map[route][]int{}
	for i := range books {
		key, m := string(book(i)), &model{entries: map[string]int{}, timers: map[string]bool{}, turns: map[string]outcome{}}
		models[key] = m
		for at, turn := range l.watched[book(i)] {
			if int(turn.Position) != at+1 {
				return nil, nil, fmt.Errorf("the watcher of %s got turn %d in place of %d", key, turn.Position, at+1)
			}
			if err := m.take(key, turn, posted, received); err != nil {
				return nil, nil, fmt.Errorf("turn %d of %s: %w", turn.Position, key, err)
			}
		}
		if len(m.timers) > 0 {
			unfinished = fmt.Errorf("the timers %v of %s have not fired", m.timers, key)
		}
	}
	if !reflect.DeepEqual(posted, received) {
		unfinished = fmt.Errorf("the copies posted, %v, are not those received, %v", posted, received)
	}
	for _, s := range l.sent {
		if o, ok := models[s.Key].turns[s.ID]; !ok {
			unfinished = fmt.Errorf("the watcher of %s has not seen %s, which ended with %v", s.Key, s.ID, s.err)
		} else if err := o.check(s); err != nil {
			return nil, nil, fmt.Errorf("%s to %s: %w", s.ID, s.Key, err)
		}
	}
	return models, unfinished, nil
}

func (m *model) take(key string, turn client.Turn, posted, received map[route][]int) error {
	var body struct {
		Post
		Fill
	}
	if err := json.Unmarshal(turn.Body, &body); err != nil {
		return err
	}
	if _, again := m.turns[turn.ID]; again && turn.ID != "" {
		return fmt.Errorf("%s is applied a second time", turn.ID)
	}
	if turn.Timer != "" && !m.timers[turn.Timer] {
		return fmt.Errorf("the timer %s fired, and was not set, or not since the book was closed", turn.Timer)
	}
	delete(m.timers, turn.Timer)
	if turn.From != "" {
		r := route{turn.From, "book/" + key}
		received[r] = append(received[r], body.First)
	}

	o := outcome{position: uint64(turn.Position)}
	switch {
	case turn.Message == "close":
		m.Book, m.exists, m.entries, m.timers = Book{}, false, map[string]int{}, map[string]bool{}
	case turn.Message == "fill":
		m.exists = true
		for n := range body.Count {
			m.entries[Numbered(body.First+n)]++
		}
	case body.Amount < 0:
		o.refused = true
	default:
		o.seen = m.post(body.Post)
		if body.CopyTo != "" {
			r := route{"book/" + key, "book/" + string(body.CopyTo)}
			posted[r] = append(posted[r], body.Amount)
		}
	}
	m.turns[turn.ID] = o
	return nil
}

func (m *model) post(p Post) *Seen {
	m.exists = true
	m.Posts++
	seen := &Seen{Posts: m.Posts, Was: m.entries[p.Key]}
	if m.entries[p.Key] = p.Amount; p.Amount == 0 {
		delete(m.entries, p.Key)
	}
	if p.DueMs > 0 {
		m.timers[p.Key] = true
	}
	seen.Len = len(m.entries)
	m.sorted = slices.AppendSeq(m.sorted[:0], maps.Keys(m.entries))
	slices.Sort(m.sorted)
	for _, key := range m.sorted {
		if key >= p.Key && len(seen.Near) < near {
			seen.Near = append(seen.Near, key)
		}
	}
	return seen
}

func (o outcome) check(s *sent) error {
	if o.refused {
		if e, ok := errors.AsType[*client.Error](s.err); !ok || e.Code != client.CodeRefused || uint64(e.Position) != o.position {
			return fmt.Errorf("it ended with %v, not with a refusal at %d", s.err, o.position)
		}
		return nil
	}
	if s.err != nil || uint64(s.ack.Position) != o.position {
		return fmt.Errorf("it ended with %v at %d, and was watched at %d", s.err, s.ack.Position, o.position)
	}
	var seen *Seen
	if o.seen != nil && (json.Unmarshal(s.ack.Reply, &seen) != nil || !reflect.DeepEqual(seen, o.seen)) {
		return fmt.Errorf("at %d it saw %s, and should have seen %+v", o.position, s.ack.Reply, *o.seen)
	}
	return nil
}

// compare holds the models against what readers see.
func (l *Load) compare(ctx context.Context, models map[string]*model) error {
	listed := map[string]int{}
	for key, err := range client.List[Book](ctx, l.client) {
		if err != nil {
			return err
		}
		listed[string(key)]++
	}
	for _, key := range slices.Sorted(maps.Keys(models)) {
		m, entries := models[key], map[string]int{}
		for item, err := range client.Items(ctx, l.client, actor.Key[Book](key), Entries, "") {
			if err != nil {
				return err
			}
			entries[item.Key] = item.Value
		}
		state, err := client.Read(ctx, l.client, actor.Key[Book](key))
		switch {
		case err != nil:
			return err
		case state != m.Book || !maps.Equal(entries, m.entries):
			return fmt.Errorf("%s holds %+v and %v, and should hold %+v and %v", key, state, entries, m.Book, m.entries)
		case listed[key] > 1 || (listed[key] == 1) != m.exists:
			return fmt.Errorf("%s is listed %d times, and whether it exists is %v", key, listed[key], m.exists)
		}
	}
	return nil
}
