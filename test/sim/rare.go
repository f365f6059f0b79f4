package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

// The workload is busy, and goes from node to node. So one of its requests repairs a route for the
// next, and nobody notices a gateway that serves no one. A run therefore ends with callers who get
// no such help. Each keeps to one node and one actor, asks seldom, and hardly waits. In some runs they only read.
//
// They meet one more fault, on a cluster that is otherwise idle. All must be served before it, after
// its heal, and while it lasts if the promises say so: a dead machine need never come back.
const (
	rareStream = rollbackStream + 1
	rareActors = 8
	// A caller asks after rareFirst, and then every rareEvery, by when a node has forgotten a failed dial.
	// The last try is the first that comes after, and not at, the 15 s in which actors must resume.
	rareFirst, rareEvery, rareTries = 5 * time.Second, 10 * time.Second, 3
)

// A quietFault begins a fault of one machine, and returns what ends it.
type quietFault func(s *simulation, m *machine, others []string) (heal func())

var quietFaults = []struct {
	name  string
	begin quietFault
}{
	{"power loss", func(_ *simulation, m *machine, _ []string) func() { m.powerOff(); return m.start }},
	{"kill", func(_ *simulation, m *machine, _ []string) func() { m.kill(); return m.start }},
	{"pause", func(s *simulation, m *machine, _ []string) func() {
		m.process.gate.Close()
		s.net.Freeze(m.ip)
		return func() { s.net.Thaw(m.ip); m.process.gate.Open() }
	}},
	{"cut", func(s *simulation, m *machine, others []string) func() {
		s.net.Cut([]string{m.ip}, others)
		return s.net.Heal
	}},
	{"partial cut", func(s *simulation, m *machine, others []string) func() {
		s.net.Cut([]string{m.ip}, others[:min(1, len(others))])
		return s.net.Heal
	}},
}

// playQuietRound needs a cluster that is whole, and has no other load.
func (s *simulation) playQuietRound() error {
	if err := s.serveRareCallers("after the last heal", s.machines, 0, false); err != nil {
		return err
	}
	r := env.Seeded(s.Seed, rareStream)
	fault, order := pick(r, quietFaults...), each(r.Perm(s.Nodes), func(i int) *machine { return s.machines[i] })
	victim, others, reads := order[0], order[1:], r.IntN(3) == 0
	what := fmt.Sprintf("a %s of %s", fault.name, victim.name)

	s.log.Warn("FAULT", "kind", "quiet "+fault.name, "nodes", victim.name)
	heal := fault.begin(s, victim, each(others, func(m *machine) string { return m.ip }))
	var err error
	if s.Nodes >= 3 && !s.NoLease {
		err = s.serveRareCallers("during "+what, others, rareFirst, reads)
	} else {
		time.Sleep(rareFirst)
	}
	heal()
	s.log.Warn("HEALED", "kind", "quiet "+fault.name, "nodes", victim.name)
	return errors.Join(err, s.serveRareCallers("after "+what, s.machines, rareFirst, reads))
}

// serveRareCallers fails unless each of these nodes serves a caller for each actor. They all ask
// at the same moments, so that none finds the way made by another.
func (s *simulation) serveRareCallers(when string, gateways []*machine, wait time.Duration, reads bool) error {
	type caller struct {
		at    *machine
		actor int
		err   error
	}
	var callers []*caller
	for _, m := range gateways {
		for actor := range rareActors {
			callers = append(callers, &caller{at: m, actor: actor})
		}
	}
	for range rareTries {
		time.Sleep(wait)
		began := time.Now()
		var asking sync.WaitGroup
		for _, c := range callers {
			asking.Go(func() { c.err = s.askImpatiently(c.at, c.actor, reads) })
		}
		asking.Wait()
		if callers = slices.DeleteFunc(callers, func(c *caller) bool { return c.err == nil }); len(callers) == 0 {
			return nil
		}
		s.log.Info("UNSERVED", "callers", len(callers), "err", callers[0].err)
		wait = rareEvery - time.Since(began)
	}
	return fmt.Errorf("%s, %d rare callers stayed unserved, such as one at %s: %w", when, len(callers), callers[0].at.name, callers[0].err)
}

// askImpatiently allows a new message, or a read, little more than a sound cluster needs: to connect, find the
// host, go round a cut and commit. That is always less than a silent machine takes to fail a dial.
func (s *simulation) askImpatiently(m *machine, actor int, reads bool) error {
	patience := min(100*time.Millisecond+20*(s.Network.Delay+s.Network.Jitter)+6*s.SyncTime, time.Second)
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	method, url, body := http.MethodGet, fmt.Sprintf("%s/v1/actors/shipment/rare-%d", m.url(), actor), ""
	if !reads {
		method, url, body = http.MethodPost, url+"/payment", `{"cents": 1}`
	}
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(api.HeaderID, fmt.Sprint(m.name, "-", time.Now().UnixNano()))
	request.Header.Set(api.HeaderTimeout, strconv.FormatInt(patience.Milliseconds(), 10))
	response, err := s.operator.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", url, strings.TrimSpace(string(answer)))
	}
	return err
}
