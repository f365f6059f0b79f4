package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

var (
	recoverySeeds = flag.Uint64("recoveries", 3, "how many seeds TestRecklessRecoveries plays")
	firstRecovery = flag.Uint64("recoveries-from", 1, "the first of those")
)

// An operator recovers whatever is in reach, under load: on both sides of cuts, on sides that are then abandoned, and again.
// Whenever all nodes can meet, at most one history serves, and no disk has been given up. At the end one more recovery chooses
// any side, which has every turn that no plan named, and none of a rival.
func TestRecklessRecoveries(t *testing.T) {
	for seed := *firstRecovery; seed < *firstRecovery+*recoverySeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(t *testing.T) {
				seedRuntime(seed)
				random := env.Seeded(seed, 0)
				nodes := 3 + random.IntN(4)
				var trace bytes.Buffer
				s := newSimulation(Scenario{
					Seed: seed, Nodes: nodes, Founders: nodes, Replicas: pick(random, 3, 3, 5), Shards: pick(random, 1, 3, 6),
					SyncTime: pick(random, time.Millisecond, 30*time.Millisecond), Skew: pick(random, 0, time.Second),
					Network: pick(random, memnet.LAN, memnet.Conditions{Delay: 2 * time.Millisecond, Jitter: 25 * time.Millisecond, Repeat: 0.05}),
				}, &trace)
				r := &reckless{simulation: s, rand: random, down: map[*machine]bool{}, chronicle: chronicle{founded: map[string]founding{}}}
				s.fail(r.play())
				s.shutDown()
				if len(s.failures) > 0 {
					t.Errorf("%s\n%v", &trace, s.failures)
				}
				t.Logf("%d recoveries, %d of them choosing a side; %d payments", len(r.founded), r.choices, len(r.payments))
			})
		})
	}
}

// recoverOn confirms the plan that a node makes, if it has any. It vouches for waiting disks first, since none of these is a copy.
// No node may ask for --overwrite, nor for --members-gone unless a plan has removed it. That is passed only once a refusal asks for it.
func (s *simulation) recoverOn(m *machine, removed bool) (plan api.Recovery, _ error) {
	if err := s.vouchAll(m); err != nil {
		return plan, err
	}
	var request api.Recover
	for plan.Confirm == "" {
		err := s.request(http.MethodPost, m.url()+"/v1/cluster/recover", 10*time.Second, request, &plan)
		asksFor := func(flag string) bool { return err != nil && strings.Contains(err.Error(), "pass "+flag) }
		switch {
		case asksFor("--overwrite"):
			s.fail(fmt.Errorf("no disk is a copy, and yet: %w", err))
			return plan, err
		case asksFor("--members-gone") && !request.MembersGone:
			if request.MembersGone = true; !removed {
				s.fail(fmt.Errorf("no plan has removed %s, and yet: %w", m.name, err))
			}
		case err != nil || plan.Confirm == "":
			return plan, err
		}
	}
	request.Confirm = plan.Confirm
	err := s.request(http.MethodPost, m.url()+"/v1/cluster/recover", 10*time.Second, request, &plan)
	s.log.Warn("RECOVER", "node", m.name, "plan", fmt.Sprintf("%+v", plan), "err", err)
	return plan, err
}

func (s *simulation) vouchAll(m *machine) error {
	var answer api.Vouchers
	err := s.request(http.MethodPost, m.url()+"/v1/cluster/vouch-all", 10*time.Second, api.VouchAll{Confirm: true}, &answer)
	if len(answer.Nodes) > 0 {
		time.Sleep(3 * time.Second)
	}
	return err
}

const recklessActors = 12

func recklessActor(i int) ident.Actor { return ident.Actor{Type: "shipment", Key: fmt.Sprint(i)} }

type reckless struct {
	*simulation
	chronicle
	rand    *rand.Rand
	down    map[*machine]bool
	removed []string // by any plan
	choices int
}

func (r *reckless) play() error {
	for _, m := range r.machines {
		m.setClock(0)
	}
	if err := r.found(); err != nil {
		return err
	}
	if err := r.awaitWhole(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for i, m := range r.machines {
		clients.Go(func() { r.pay(ctx, m, env.Seeded(r.Seed, uint64(100+i))) })
	}
	for range 2 + r.rand.IntN(3) {
		time.Sleep(2 * time.Second)
		pick(r.rand, r.recoverInACut, r.recoverAndAbandon)()
		if r.rand.IntN(2) == 0 {
			r.letAllMeet()
		}
	}
	r.letAllMeet()
	chosen, err := r.choose()
	if err != nil {
		return err
	}
	stop()
	clients.Wait()
	return r.judgeAt(chosen)
}

func (r *reckless) view(m *machine) (view api.Cluster) {
	_ = r.request(http.MethodGet, m.url()+"/v1/cluster", time.Second, nil, &view) // it is empty for a node that is down
	return view
}

// pay is the client of one node. It repeats no id, so that each belongs to one history.
func (r *reckless) pay(ctx context.Context, m *machine, random *rand.Rand) {
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(between(random, 0, 500*time.Millisecond))
		p := payment{actor: recklessActor(random.IntN(recklessActors)), id: fmt.Sprint(m.name, "-", i), history: r.view(m).History, sent: time.Now()}
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, m.url()+api.ActorPath(p.actor)+"/payment", strings.NewReader(`{"cents": 1}`))
		request.Header.Set(api.HeaderID, p.id)
		request.Header.Set(api.HeaderTimeout, "1000")
		response, err := (&http.Client{Transport: r.operator.Transport, Timeout: 2 * time.Second}).Do(request)
		if err != nil {
			continue
		}
		var ack api.Ack
		err = json.NewDecoder(response.Body).Decode(&ack)
		response.Body.Close()
		if p.token, p.acked = ack.Token, time.Now(); err == nil && response.StatusCode == http.StatusOK && p.history != "" && r.view(m).History == p.history {
			r.chronicle.mu.Lock()
			r.payments = append(r.payments, p)
			r.chronicle.mu.Unlock()
		}
	}
}

func (r *reckless) sides() (one, other []*machine) {
	all := each(r.rand.Perm(r.Nodes), func(i int) *machine { return r.machines[i] })
	at := 1 + r.rand.IntN(r.Nodes-1)
	return all[:at], all[at:]
}

// run starts some machines, and stops others.
func (r *reckless) run(start, stop []*machine) {
	for _, m := range stop {
		if !r.down[m] {
			r.log.Warn("STOP", "node", m.name)
			pick(r.rand, m.kill, m.powerOff)()
			r.down[m] = true
		}
	}
	for _, m := range start {
		if r.down[m] {
			r.log.Warn("START", "node", m.name)
			m.start()
			r.down[m] = false
		}
	}
}

// gossipSettles is long enough for every node to know who is in reach.
const gossipSettles = 15 * time.Second

func (r *reckless) recoverInACut() {
	one, other := r.sides()
	ip := func(m *machine) string { return m.ip }
	r.net.Heal()
	r.net.Cut(each(one, ip), each(other, ip))
	r.log.Warn("CUT", "side", each(one, ip))
	r.run(r.machines, nil)
	time.Sleep(gossipSettles)
	for _, side := range [][]*machine{one, other}[:1+r.rand.IntN(2)] {
		_ = r.recover(side[0]) // a refusal is no failure
		time.Sleep(3 * time.Second)
	}
}

// recoverAndAbandon may stop the side at once, before all of it has heard.
func (r *reckless) recoverAndAbandon() {
	one, other := r.sides()
	r.net.Heal()
	r.run(one, other)
	time.Sleep(gossipSettles)
	_ = r.recover(one[0])
	time.Sleep(pick(r.rand, 0, 5*time.Second))
	r.run(other, one)
	time.Sleep(gossipSettles)
	if r.rand.IntN(2) == 0 {
		_ = r.recover(other[0])
	} else {
		_ = r.vouchAll(other[0])
	}
	time.Sleep(3 * time.Second)
}

func (r *reckless) recover(m *machine) error {
	f := founding{parent: r.view(m).History, asked: time.Now()}
	var err error
	f.plan, err = r.recoverOn(m, slices.Contains(r.removed, m.name))
	r.removed = slices.Concat(r.removed, f.plan.Retire, f.plan.Replace)
	// An answer that is lost may be of a plan that was carried out.
	if history := r.view(m).History; history != f.parent && f.plan.Confirm != "" {
		f.done, r.choices = time.Now(), r.choices+min(len(f.plan.GivesUp), 1)
		r.founded[history] = f
	}
	return err
}

// letAllMeet heals and starts everything, and then checks what must hold once histories have met.
func (r *reckless) letAllMeet() {
	r.log.Warn("HEAL")
	r.net.Heal()
	r.run(r.machines, nil)
	time.Sleep(2 * gossipSettles)
	serving := map[string][]string{}
	for _, m := range r.machines {
		view := r.view(m)
		if !slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.ID == m.id }) || !view.Initialized {
			r.fail(fmt.Errorf("%s has given up its disk, or taken a table that removes it: %+v", m.name, view))
		}
		if len(view.MetHistories) == 0 || view.InMajority {
			serving[view.History] = append(serving[view.History], m.name)
		}
	}
	if len(serving) > 1 {
		r.fail(fmt.Errorf("these histories have met, and none has stopped: %v", serving))
	}
}

// choose recovers any one node's side, and then has the nodes of other sides join it with empty folders.
func (r *reckless) choose() (*machine, error) {
	chosen := pick(r.rand, r.machines...)
	for _, m := range r.machines { // ancestors' nodes are asked too
		_ = r.vouchAll(m)
	}
	if err := r.recover(chosen); err != nil {
		return nil, err
	}
	time.Sleep(5 * time.Second)
	history := r.view(chosen).History
	for _, m := range r.machines {
		if view := r.view(m); view.History != history {
			if len(view.MetHistories) == 0 {
				return nil, fmt.Errorf("%s was given up, and has not stopped", m.name)
			}
			m.kill()
			m.changeDisk((*disk).wipe)
			m.start()
		}
	}
	return chosen, r.awaitWhole()
}

func (r *reckless) judgeAt(m *machine) error {
	applied := map[string]int{}
	for i := range recklessActors {
		for from := 1; ; {
			var page api.History
			if err := r.request(http.MethodGet, fmt.Sprint(m.url(), api.ActorPath(recklessActor(i)), "/history?from=", from), 10*time.Second, nil, &page); err != nil {
				return err
			} else if len(page.Turns) == 0 {
				break
			}
			for _, turn := range page.Turns {
				applied[turn.ID]++
			}
			from += len(page.Turns)
		}
	}
	return r.judge(r.view(m).History, applied)
}
