package stage

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// fatalHandlers ends processes by a client's message, by mail, by a question and by
// a timer, while the usual load runs the same handlers innocently. What is parked
// then meets new hosts, and nodes that have been killed since they learnt of it.
func fatalHandlers(s *stage) {
	s.found()
	s.startShipments()
	s.startLockers()
	sleep(2)

	m := s.compose(lockers[0], "put", record.Body{Key: "k", Value: 1, Serial: s.serials.Add(1), Fatal: "exit"})
	everyNodeFails := func() {
		for _, n := range s.nodes() {
			s.await("fatal", n.name+" answers a fatal message with 500", 30*time.Second, func() bool {
				return s.send(n, m, 3000).Status == http.StatusInternalServerError
			})
		}
		s.awaitWhole("a fatal send")
	}
	everyNodeFails()

	var letters []*fragile
	for _, c := range []struct{ by, cure, fatal, shows string }{
		{"timer", "deploy", "overflow", "stack overflow"},
		{"question", "skip", "goroutine", "on purpose"},
		{"mail", "retry", "exit", "7"},
	} {
		f := s.post(c.by, c.cure, c.fatal)
		letters = append(letters, f)
		s.awaitParked(letters)
		s.awaitWhole("a fatal " + c.by)
		var parked struct{ Crash any }
		s.get("/v1/parked/message?"+url.Values{"actor": {f.stuck.Actor}, "id": {f.stuck.ID}}.Encode(), &parked)
		shown := s.operate(s.anyNode(), "parked", "show", f.stuck.Actor, f.stuck.ID)
		s.expect("fatal", "a fatal "+c.by+" is shown with its crash", true, parked.Crash != nil && strings.Contains(shown, c.shows), shown)
	}
	doctor := s.exits("truth", 1, s.anyNode(), "doctor")
	s.expect("fatal", "the doctor tells of a crash", true, strings.Contains(doctor.stdout, "crash"), doctor.stdout)
	s.expect("complete", "some node has died of a message", true, s.deaths.Load() > 0)

	s.deal("restart", "kill-all")
	everyNodeFails()
	s.free(letters)
	s.finish()
}

// lessIntendedCrashes takes out of a log the first lines of the crashes that Depot was asked for.
var lessIntendedCrashes = regexp.MustCompile(`\nfatal error: stack overflow|\npanic: its value is not logged\n\ngoroutine \d+ \[running\]:\n(created by )?(main|\S+/depot)\.`)

// recordDeath records the end of a process as a death, if a fatal handler has owned up to it.
func (n *node) recordDeath(pid int) *record.Event {
	s := n.stage
	note := s.path("hazards", fmt.Sprint("death-", pid))
	info, err := os.Stat(note)
	if err != nil {
		return nil
	}
	text, _ := os.ReadFile(note)
	serial, _ := strconv.ParseInt(string(text), 10, 64) // or 0, which is no message's
	death := record.Event{Kind: record.Death, Start: record.Time(info.ModTime().UnixMicro()), End: record.Now(), Node: n.name, Serial: serial}
	s.record.Add(death)
	s.deaths.Add(1)
	return &death
}

// revive is the supervisor. It starts a dead node again after a second, unless the plan has stopped it meanwhile.
// Work may wait only while most of a shard's replicas are dead.
func (n *node) revive(death *record.Event, stopped *atomic.Bool) {
	s := n.stage
	n.dead.Store(true)
	dead := slices.DeleteFunc(s.others(), func(n *node) bool { return !n.dead.Load() })
	f := &fault{stage: s, Fault: record.Fault{Name: "death", Began: death.Start, Blocks: 2*len(dead) > len(s.nodes())}}
	f.hold(1, []*node{n}, nil)
	n.control.Lock()
	defer n.control.Unlock()
	if n.dead.Store(false); !stopped.Load() {
		n.start()
	}
}
