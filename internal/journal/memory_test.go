package journal_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Each of a node's shards gets a tiny entry for which it must write a large state, and the disk is slow.
// Only those that fit the node's memory, and one more, may be at it together. A small state waits for none of them.
func TestBugAppliesOutgrowMemory(t *testing.T) {
	const shards, size, write = 16, 1 << 20, 100 * time.Millisecond
	large := bytes.Repeat([]byte("0123456789abcdef"), size/16)
	for name, c := range map[string]struct {
		before, after []byte
		memory, most  int
	}{
		"unchanged":              {large, large, 50 << 20, 3},
		"changed a little":       {large, slices.Concat([]byte("new"), large), 50 << 20, 3},
		"grown by its own parts": {large[:size/8], large, 50 << 20, 3},
		"larger than the memory": {large, large, 5 << 20, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var mu sync.Mutex
				var slow bool
				var writing, most int
				machine := watched{applied: func(e *pb.Entry) {
					mu.Lock()
					defer mu.Unlock()
					if slow && len(e.Turns) > 0 && strings.HasPrefix(e.Turns[0].Actor, "large") {
						writing++
						most = max(most, writing)
						mu.Unlock()
						time.Sleep(write)
						mu.Lock()
						writing--
					}
				}}
				w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: machine, Tune: func(r *replication.Config) { r.Memory = c.memory }}), t}
				var actors []*journal.Actor
				sessions := w.split(shards + 1)
				for _, s := range sessions[1:] {
					a := w.activate(s, actorOf(s, "large"))
					w.Must(<-w.begin(a, leaving(c.before)))
					actors = append(actors, a)
				}
				small := w.activate(sessions[0], actorOf(sessions[0], "small"))
				w.Must(<-w.begin(small, leaving(large[:100])))

				mu.Lock()
				slow = true
				mu.Unlock()
				var saved []<-chan error
				for _, a := range actors {
					saved = append(saved, w.begin(a, leaving(c.after)))
				}
				time.Sleep(write / 4)
				began := time.Now()
				if w.Must(<-w.begin(small, leaving(large[:100]))); time.Since(began) > write/4 {
					t.Errorf("a small state waited %v", time.Since(began))
				}
				for _, outcome := range saved {
					w.Must(<-outcome)
				}
				if most == 0 || most > c.most {
					t.Errorf("%d replicas wrote their states at once, and there is room for %d", most, c.most)
				}
				for _, s := range sessions[1:] {
					if _, got, err := s.Read(t.Context(), actorOf(s, "large")); err != nil || !bytes.Equal(got.Data, c.after) {
						t.Errorf("a state has %d bytes: %v", len(got.Data), err)
					}
				}
			})
		})
	}
}

// split divides the only node's shard into so many, and hosts each.
func (w world) split(shards int) (sessions []*journal.Session) {
	n := w.Nodes[0]
	for i := 1; i <= shards; i++ {
		_, lead := w.Leader(ident.Shard(i), n)
		if i < shards {
			w.Must(lead.Split(w.t.Context(), ident.Slice(i*(int(ident.Slices)/shards)), ident.Shard(i+1)))
			_, lead = w.Leader(ident.Shard(i), n)
		}
		s, err := journal.Fence(w.t.Context(), journal.Config{Log: lead, DB: n.Disk.DB, Node: n.IP, Retention: week, Fail: func(err error) { w.t.Error(err) }})
		w.Must(err)
		sessions = append(sessions, s)
	}
	return sessions
}

func actorOf(s *journal.Session, typ string) ident.Actor {
	for i := 0; ; i++ {
		if a := (ident.Actor{Type: typ, Key: fmt.Sprint(i)}); s.Range().Contains(a.Slice()) {
			return a
		}
	}
}

// A parked message may be large, and thousands of actors retry theirs at once.
func TestBugParkedReadsAreUnbounded(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		w.Must(<-w.append(w.activate(s, acme).PrepareAside(journal.Park(&pb.Stuck{Record: &pb.Record{From: box.String()}, Number: 1}))))
		synctest.Wait()
		s.Reads = admission.NewPlaces(1)
		s.Reads.Take(nil) // another read has the only place
		read := make(chan []*pb.Stuck, 1)
		go func() {
			page, _, _ := s.ParkedOf(acme, "", 10)
			read <- page
		}()
		if synctest.Wait(); len(read) > 0 {
			t.Error("the parked messages were read without a place")
		}
		s.Reads.Release()
		if page := <-read; len(page) != 1 {
			t.Errorf("%d were read", len(page))
		}
	})
}
