package drill

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	shipment = "shipment"
	// pendingBytes lets a client keep all that it is given during a long cut.
	pendingBytes = 1 << 30
)

var scanned = json.RawMessage(`{"code":"scanned"}`)

// probe is one timed send.
type probe struct {
	fate          fate
	due, answered time.Time
}

// tokens is the range of a shard's fencing tokens, which rise by one with each new host.
type tokens struct{ least, most ident.Token }

// sender times messages through a Go client of its own, and checks each reply:
// its shipments are new and hear from nobody else, so the nth must count n events.
type sender struct {
	*client.Client
	fates []fate

	mu      sync.Mutex
	sent    map[string]int
	probes  []probe        // those that are answered
	tokens  map[int]tokens // by shard
	wrong   int
	example error
}

func (r *remote) newSender(urls []string, fates []fate) (*sender, error) {
	c, err := client.New(client.Config{
		URLs: urls, Dial: r.dial, TLS: r.credentials.TLS, Token: r.credentials.Token, MaxPendingBytes: pendingBytes,
	})
	return &sender{Client: c, fates: fates, sent: map[string]int{}, tokens: map[int]tokens{}}, err
}

// send does not wait for the answer. Only one goroutine may call it at a time.
func (s *sender) send(to spot, name string, body json.RawMessage, due time.Time) {
	s.sent[to.key]++
	n := s.sent[to.key]
	m := client.Message{Type: shipment, Key: to.key, Name: name, ID: strconv.Itoa(n), Body: body}
	done := func(ack client.Ack, err error) {
		answered := time.Now()
		var receipt struct{ Events int }
		if err == nil && (json.Unmarshal(ack.Reply, &receipt) != nil || receipt.Events != n) {
			err = fmt.Errorf("it got the reply %s", ack.Reply)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.probes = append(s.probes, probe{s.fates[to.shard], due, answered})
		if err == nil {
			seen := s.tokens[to.shard]
			s.tokens[to.shard] = tokens{min(cmp.Or(seen.least, ack.Token), ack.Token), max(seen.most, ack.Token)}
		} else {
			if s.wrong++; s.example == nil {
				s.example = fmt.Errorf("event %d of shipment %s: %w", n, to.key, err)
			}
		}
	}
	if err := s.Go(context.Background(), m, done); err != nil {
		done(client.Ack{}, err)
	}
}

// volley sends an event to all these shipments at once.
func (s *sender) volley(spots []spot, due time.Time) {
	for _, to := range spots {
		s.send(to, "carrier_event", scanned, due)
	}
}

// prepare sends a message to each shipment, as fast as they answer, and does not time it.
func (s *sender) prepare(ctx context.Context, spots []spot, name string, body func(i int) json.RawMessage) error {
	const atOnce = 20_000
	i := 0
	for some := range slices.Chunk(spots, atOnce) {
		for _, to := range some {
			s.send(to, name, body(i), time.Time{})
			i++
		}
		if err := s.drain(ctx); err != nil {
			return err
		}
		s.probes = s.probes[:0]
	}
	return nil
}

func (s *sender) drain(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("some sends were never answered"))
	defer cancel()
	if s.Flush(ctx) != nil {
		return context.Cause(ctx)
	}
	return nil
}

// hostChanges counts those between each shard's first answer and its last, for shards of these fates or for all.
func (s *sender) hostChanges(fates ...fate) (most, all int) {
	for shard, seen := range s.tokens {
		if len(fates) == 0 || slices.Contains(fates, s.fates[shard]) {
			most, all = max(most, int(seen.most-seen.least)), all+int(seen.most-seen.least)
		}
	}
	return most, all
}

// probes is a selection of answered sends.
type probes []probe

func (ps probes) of(fates ...fate) probes {
	return slices.DeleteFunc(slices.Clone(ps), func(p probe) bool { return !slices.Contains(fates, p.fate) })
}

// between keeps those that were due from one time until before another.
func (ps probes) between(from, until time.Time) probes {
	return slices.DeleteFunc(slices.Clone(ps), func(p probe) bool { return p.due.Before(from) || !p.due.Before(until) })
}

// wait returns a quantile of the time from due to answered; 1 is the longest.
func (ps probes) wait(quantile float64) time.Duration {
	if len(ps) == 0 {
		return 0
	}
	waits := make([]time.Duration, len(ps))
	for i, p := range ps {
		waits[i] = p.answered.Sub(p.due)
	}
	slices.Sort(waits)
	return waits[min(int(quantile*float64(len(waits))), len(waits)-1)]
}

// lastAfter returns how long after t the last was answered.
func (ps probes) lastAfter(t time.Time) (last time.Duration) {
	for _, p := range ps {
		last = max(last, p.answered.Sub(t))
	}
	return last
}
