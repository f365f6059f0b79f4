package workload

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// A probe looks for one kind of mistake that the mix of jobs would meet too rarely,
// or would cover up. Each runs in a loop of its own, with its own random source.
const (
	followers = 2
	watchers  = 3

	// A host that has been replaced finds that out within a second or two, so only
	// a request with a short time-out is answered by it.
	followPatience = 40 * time.Millisecond
	// watchSilence is the longest that a gateway grants, and watchWithin is shorter than
	// it then takes to look for a turn that nobody has told it of.
	watchSilence = 30 * time.Second
	watchWithin  = checker.ResumeWithin + 3*time.Second
)

// startProbes starts loops that go on until ctx ends, and then finish their round.
func (w *Workload) startProbes(ctx context.Context) {
	number := 0
	start := func(n int, loop func(j *job, ctx context.Context, i int)) {
		for i := range n {
			number-- // apart from the numbers of other jobs, so that ids are too
			j := &job{Workload: w, number: number, rand: rand.New(rand.NewPCG(w.Seed, uint64(number)))}
			w.probes.Go(func() { loop(j, ctx, i) })
		}
	}
	if w.Probes {
		start(followers, (*job).follow)
		start(watchers, (*job).watch)
	}
	if w.Desks {
		start(clerks, (*job).clerk)
	}
}

// probed lists the actors that only probes use.
func (w *Workload) probed() (actors []string) {
	for i := 0; w.Probes && i < watchers; i++ {
		actors = append(actors, w.watched(i))
	}
	for i := 0; w.Desks && i < clerks; i++ {
		actors = append(actors, "desk/"+w.desk("from", i), "desk/"+w.desk("to", i))
	}
	return actors
}

// follow tells every node at once of a message whose predecessor has just been
// acknowledged. A host that calls that one missing has been replaced.
func (j *job) follow(ctx context.Context, _ int) {
	for sleep(ctx, j.upTo(200*time.Millisecond)) {
		chain := j.chain(2)
		if !j.attempt(j.anyNode(j.rand), 5*followPatience, chain[0])[0].Served() {
			continue
		}
		time.Sleep(time.Millisecond) // under virtual time, the history would not show which came first
		var all sync.WaitGroup
		for _, node := range j.Nodes {
			all.Go(func() { j.attempt(node, followPatience, chain[1]) })
		}
		all.Wait()
	}
}

func (w *Workload) watched(i int) string { return fmt.Sprintf("shipment/w%d-watched-%d", w.Seed, i) }

// watch has a shipment to itself, and sends it nothing more until it has seen every turn
// that it knows of. On a busy actor the next turn would make up for a missed wake-up.
func (j *job) watch(ctx context.Context, i int) {
	actor, known := j.watched(i), ident.Position(0)
	for sleep(ctx, j.upTo(200*time.Millisecond)) {
		s := j.openStream(j.anyNode(j.rand), actor, known+1)
		for open := true; open && j.rand.IntN(10) > 0 && sleep(ctx, j.upTo(300*time.Millisecond)); open = s.await(known) {
			if node := j.anyNode(j.rand); j.rand.IntN(2) == 0 {
				known = max(known, j.attempt(node, patience, j.message(actor))[0].Position)
			} else {
				known = max(known, j.readState(j.working, node, actor).Position) // a timer may have fired
			}
		}
		s.close()
	}
}

// stream is one connection that watches an actor.
type stream struct {
	reached ident.Position
	turns   chan ident.Position // closed once the stream has ended and is recorded
	cancel  context.CancelFunc
}

func (w *Workload) openStream(node Node, actor string, from ident.Position) *stream {
	ctx, cancel := context.WithCancel(w.working)
	s := &stream{reached: from - 1, turns: make(chan ident.Position, api.MaxHistory), cancel: cancel}
	go func() {
		defer close(s.turns)
		w.readStream(ctx, node, actor, from, s.turns)
	}()
	return s
}

// await reports whether the stream got to a position before it ended, or took too long.
func (s *stream) await(p ident.Position) (ok bool) {
	late := time.AfterFunc(watchWithin, s.cancel)
	defer late.Stop()
	for ok = true; ok && s.reached < p; {
		s.reached, ok = <-s.turns
	}
	return ok
}

func (s *stream) close() {
	s.cancel()
	for range s.turns {
	}
}

// readStream records a stream, if it opens, and passes on the positions that it brings.
func (w *Workload) readStream(ctx context.Context, node Node, actor string, from ident.Position, turns chan<- ident.Position) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/v1/actors/%s/watch?from=%d", node.URL, actor, from), nil)
	if err != nil {
		return
	}
	request.Header.Set(api.HeaderTimeout, strconv.FormatInt(watchSilence.Milliseconds(), 10))
	request.Header.Set(api.HeaderRecoveries, fmt.Sprint(uint32(math.MaxUint32))) // its position is of the history as that now is
	response, err := w.client.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return
	}

	watch := checker.Watch{Exchange: checker.Exchange{Actor: actor, Node: node.Name, Call: w.Recorder.Now(), Status: http.StatusOK}, From: from}
	for lines, event := bufio.NewScanner(response.Body), ""; lines.Scan(); {
		var turn checker.Turn
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "event":
			event = value
		case field == "data" && event == api.EventTurn && json.Unmarshal([]byte(value), &turn) == nil: // the last line may be cut short
			watch.Seen = append(watch.Seen, checker.Seen{Turn: turn, At: w.Recorder.Now()})
			turns <- turn.Position
		}
	}
	watch.Return = w.Recorder.Now()
	w.Recorder.Watch(watch)
}
