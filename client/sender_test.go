package client

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/keelhaul/keelhaul/internal/admission/window"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func argument[T any](t *testing.T, d *datadriven.TestData, name string, value T) T {
	d.MaybeScanArgs(t, name, &value)
	return value
}

// TestSender plays the transcripts in testdata/sender. Run it with -rewrite to renew their output.
//
//	queue SHARD [actors=1] [each=1] [retry]   gives new actors so many messages each
//	follow SHARD                              gives the newest actor there one more
//	answer N [waited=0s] [refused] [failed]   ends request N
//	wait for=DURATION
//	connecting n=N                            says how many requests have no connection yet
//	reset                                     begins with a new sender
//	restart                                   is what a breaker does when it closes
//
// Each prints the requests that the sender then starts.
func TestSender(t *testing.T) {
	datadriven.Walk(t, "testdata/sender", func(t *testing.T, path string) {
		p, now := newPlayer(), time.Unix(0, 0)
		var sent []*batch
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "reset":
				p, sent = newPlayer(), nil
			case "queue":
				p.queue(d.CmdArgs[0].Key, argument(t, d, "actors", 1), argument(t, d, "each", 1), d.HasArg("retry"))
			case "follow":
				l := p.newest[d.CmdArgs[0].Key]
				l.push(&call{Message: Message{Key: d.CmdArgs[0].Key, ID: "after " + l.tail.ID}})
				p.wake(l)
			case "answer":
				n, _ := strconv.Atoi(d.CmdArgs[0].Key)
				f := feedback{waited: argument(t, d, "waited", time.Duration(0)), refused: d.HasArg("refused")}
				f.worked = !f.refused && !d.HasArg("failed")
				p.answer(sent[n-1], f, now)
			case "wait":
				now = now.Add(argument(t, d, "for", time.Duration(0)))
			case "connecting":
				p.connecting.Store(int32(argument(t, d, "n", 0)))
			case "restart":
				p.window.Restart(restartWindow)
			default:
				t.Fatalf("unknown command %q", d.Cmd)
			}
			var out strings.Builder
			b, again := p.next(now)
			for ; b != nil; b, again = p.next(now) {
				sent = append(sent, b)
				fmt.Fprintf(&out, "request %d: %s\n", len(sent), describe(b))
			}
			if !again.IsZero() {
				fmt.Fprintf(&out, "ask again in %v\n", again.Sub(now))
			}
			return out.String() + fmt.Sprintf("window %d, room %d", p.window.Size(), p.window.Room(now))
		})
	})
}

// Shards take turns to fill a batch, but it lists each shard's messages together, and each line's in order.
func TestBatchKeepsAShardsMessagesTogether(t *testing.T) {
	p, names := newPlayer(), []string{"a", "b", "c"}
	for i, name := range names {
		p.queue(name, 400, 5, false)
		for _, l := range p.byName[name].lines {
			l.slice = ident.Slice(i)
		}
	}
	for _, share := range []int{1, 3} {
		p.window = window.New(share*p.queued/roundWindows + 1)
		var b batch
		p.takeInTurn(&b, 100)
		var runs []string
		for i, k := range b.calls {
			if runs = append(runs, k.Key); k.prev != nil && slices.Contains(b.calls[i:], k.prev) {
				t.Errorf("message %s is ahead of its predecessor", k.ID)
			}
		}
		if runs = slices.Compact(runs); len(runs) != len(names) {
			t.Errorf("with a share of %d, the shards come as %v", share, runs)
		}
	}
}

// The requests for retries are all out, and first attempts would take the rest of the window.
func TestRefusedMessagesGoAheadOfNewerOnes(t *testing.T) {
	for _, c := range []struct {
		last api.Error
		want string
	}{
		{api.Error{Code: api.CodeOverloaded}, "100 for old, 10 for new"},
		{api.Error{Code: api.CodePredecessorMissing}, "100 for old, 10 for new"},
		{api.Error{Code: api.CodeOverloaded, ActorOnly: true}, "10 for new"},
		{api.Error{Code: api.CodeUnavailable}, "10 for new"}, // those may hang again
	} {
		p := newPlayer()
		p.retryRequests = maxRetryRequests
		p.queue("old", 100, 1, true)
		for _, l := range p.retries {
			l.head.lastErr = &c.last
		}
		p.queue("new", 10, 1, false)
		if b, _ := p.next(time.Unix(0, 0)); describe(b) != c.want {
			t.Errorf("after %+v the batch has %s, want %s", c.last, describe(b), c.want)
		}
	}
}

// The line has rejoined the turns at their end, as after a refusal, with a message that is older than all the others.
func TestLastMessageOfALineGoesByItsAge(t *testing.T) {
	p, backlog := newPlayer(), newBacklog(new(sync.Mutex), 1<<30)
	sh := &shard{sender: p.sender}
	add := func(key, id string) *line {
		k := &call{Message: Message{Key: key, ID: id}}
		k.founded.actor.Key, k.founded.shard = key, sh
		k.founded.hash = hashOf(k.founded.actor)
		return backlog.add(k)
	}
	old := add("old", "first")
	add("old", "second")
	for i := range 2 * batchSends {
		p.wake(add(strconv.Itoa(i), "a"))
	}
	backlog.settle(old.head, Ack{}, nil, new(results))
	p.wake(old)
	if b, _ := p.next(time.Unix(0, 0)); !slices.Contains(b.calls, old.head) {
		t.Error("it waits behind newer messages")
	}
}

func TestRetriesGetHalfOfAWindowThatFirstAttemptsFill(t *testing.T) {
	p, now := newPlayer(), time.Unix(0, 0)
	p.queue("new", 5000, 1, false)
	p.next(now)
	p.queue("old", 5000, 1, true)
	retried := 0
	for b, _ := p.next(now); b != nil && b.retry; b, _ = p.next(now) {
		retried += len(b.calls)
	}
	if retried != firstWindow/2 {
		t.Errorf("%d were retried, beside a window of %d", retried, firstWindow)
	}
}

func TestRetriesFollowTheirShardToANewHost(t *testing.T) {
	p, host := newPlayer(), &node{sender: newSender()}
	p.queue("stays", 10, 1, true)
	p.queue("moves", 20, 1, true)
	r := new(routing)
	r.move(p.byName["moves"], host)
	if len(p.retries) != 10 || len(host.sender.retries) != 20 || !slices.Contains(r.changes.stirred, host.sender) {
		t.Errorf("the old host has %d retries, and the new one %d", len(p.retries), len(host.sender.retries))
	}
}

// Only a time-out that a chain has to itself says that its actor is slow.
func TestTimeOutOfALoneMessageIsTheHosts(t *testing.T) {
	late, stuck := &api.Error{Code: api.CodeUnavailable}, &api.Error{Code: api.CodeUnavailable, ActorOnly: true}
	for lone, want := range map[error]bool{late: true, stuck: false, nil: false} {
		p := newPlayer()
		p.queue("busy", 1, 3, false)
		p.queue("lone", 1, 1, false)
		b, _ := p.next(time.Unix(0, 0))
		outcomes := make([]outcome, len(b.calls))
		for i, k := range b.calls {
			if outcomes[i].err = late; k.Key == "lone" {
				outcomes[i].err = lone
			}
		}
		if got := b.failsWithoutChain(outcomes); got != want {
			t.Errorf("beside a lone message that got %v, the host is blamed: %v", lone, got)
		}
	}
}

// player does a dispatcher's part. Whatever the answer, it settles a batch's messages.
type player struct {
	*sender
	byName map[string]*shard
	newest map[string]*line
}

func newPlayer() *player { return &player{newSender(), map[string]*shard{}, map[string]*line{}} }

func (p *player) queue(name string, actors, each int, retry bool) {
	if p.byName[name] == nil {
		p.byName[name] = &shard{sender: p.sender}
	}
	for range actors {
		l := &line{shard: p.byName[name], queued: !retry, reach: lineWindow, overlaps: true}
		p.newest[name] = l
		for i := range each {
			l.push(&call{Message: Message{Key: name, ID: strconv.Itoa(i)}})
		}
		if retry {
			l.failures, l.retrying, p.retries = 1, true, append(p.retries, l)
		} else {
			p.push(l.shard, l)
		}
	}
}

func (p *player) answer(b *batch, f feedback, now time.Time) {
	p.done(b, f, now)
	for _, k := range b.calls {
		l := k.line
		l.landed(k)
		l.remove(k)
		p.wake(l)
	}
}

func (p *player) wake(l *line) {
	if !l.queued && !l.retrying && l.sendable() != nil {
		l.queued = true
		p.push(l.shard, l)
	}
}

func describe(b *batch) string {
	var names, parts []string
	counts := map[string]int{}
	for _, k := range b.calls {
		if counts[k.Key]++; counts[k.Key] == 1 {
			names = append(names, k.Key)
		}
	}
	for _, name := range names {
		parts = append(parts, fmt.Sprint(counts[name], " for ", name))
	}
	if b.retry {
		parts = append(parts, "retried")
	}
	return strings.Join(parts, ", ")
}

// TestSendersShareAHost plays testdata/heal, in which clients bring their backlogs to one
// host at once. As a node does, it refuses what has waited for half a second.
//
//	heal clients=N trip=DURATION [shards=14] [stall=0s]
//
// Once a second the host does nothing for the time of a stall.
// It prints a line for each two seconds.
func TestSendersShareAHost(t *testing.T) {
	const perSend, perRequest, maxWait = 50 * time.Microsecond, 100 * time.Microsecond, 500 * time.Millisecond
	type answer struct {
		to *player
		b  *batch
		f  feedback
		at time.Time
	}
	datadriven.RunTest(t, "testdata/heal", func(t *testing.T, d *datadriven.TestData) string {
		clients, shards, trip := argument(t, d, "clients", 1), argument(t, d, "shards", 14), argument(t, d, "trip", 2*time.Millisecond)
		stall := argument(t, d, "stall", time.Duration(0))
		var players []*player
		for range clients {
			p := newPlayer()
			p.window.Restart(restartWindow)
			for sh := range shards {
				p.queue(strconv.Itoa(sh), 400_000/clients/shards/4, 4, false)
			}
			players = append(players, p)
		}
		var out strings.Builder
		var answers []answer
		now, free := time.Unix(0, 0), time.Unix(0, 0)
		for range 7 {
			served, refused, open, longest := 0, 0, 0, time.Duration(0)
			for end := now.Add(2 * time.Second); now.Before(end); now = now.Add(time.Millisecond) {
				if now.Nanosecond() == 0 && stall > 0 {
					free = now.Add(max(free.Sub(now), 0) + stall)
				}
				answers = slices.DeleteFunc(answers, func(a answer) bool {
					if a.at.After(now) {
						return false
					}
					if a.to.answer(a.b, a.f, now); a.f.worked {
						served += len(a.b.calls)
					} else {
						refused += len(a.b.calls)
					}
					longest = max(longest, a.f.waited)
					return true
				})
				for _, p := range players {
					for b, _ := p.next(now); b != nil; b, _ = p.next(now) {
						f := feedback{waited: maxWait, refused: true}
						if queue := max(free.Sub(now), 0); queue < maxWait {
							f = feedback{waited: queue + perRequest + time.Duration(len(b.calls))*perSend, worked: true}
							free = now.Add(f.waited)
						}
						answers = append(answers, answer{p, b, f, now.Add(f.waited + trip)})
					}
					open = max(open, p.requests)
				}
			}
			fmt.Fprintf(&out, "goodput %3d%%, refused %4d, longest wait %3d ms, most connections %d\n",
				time.Duration(served)*perSend*100/(2*time.Second), refused, longest.Milliseconds(), open)
		}
		return out.String()
	})
}
