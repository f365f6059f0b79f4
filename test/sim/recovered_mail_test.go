package sim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// Clients send fees to any node, and send them again in any order, through recoveries from stale replicas and those of [TestRecklessRecoveries].
// In the history that is chosen no fee is charged twice, and each is charged unless a plan has named its account's shard.
func TestNoFeeIsChargedTwiceThroughRecklessRecoveries(t *testing.T) {
	for seed := *firstRecovery; seed < *firstRecovery+*recoverySeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(t *testing.T) {
				seedRuntime(seed)
				random := env.Seeded(seed, 1)
				nodes := 5 + random.IntN(2) // so that some shards outlast a recovery of others
				var trace bytes.Buffer
				s := newSimulation(Scenario{Seed: seed, Nodes: nodes, Founders: nodes, Replicas: 3, Shards: 6, SyncTime: time.Millisecond, Network: memnet.LAN}, &trace)
				f := &fees{reckless: &reckless{simulation: s, rand: random, down: map[*machine]bool{}, chronicle: chronicle{founded: map[string]founding{}}}}
				s.fail(f.playWithFees())
				s.shutDown()
				if len(s.failures) > 0 {
					t.Errorf("%s\n%v", &trace, s.failures)
				}
				t.Logf("%d recoveries; %d fees, %d charges forgotten, %d skipped, %d retried, %d lost", len(f.founded), f.sent, f.forgotten, f.skipped, f.retried, f.lost)
			})
		})
	}
}

// fees are numbered from 1, and each is for as many cents.
type fees struct {
	*reckless
	sent, forgotten, skipped, retried, lost int
}

const feeAccounts = 6

func accountOf(fee int) ident.Actor {
	return ident.Actor{Type: "account", Key: fmt.Sprint(fee % feeAccounts)}
}

func (f *fees) send(m *machine, fee int) (acknowledged bool) {
	shipment := ident.Actor{Type: "shipment", Key: fmt.Sprint("fees-", fee%47)}
	body := fmt.Sprintf(`{"account": %q, "cents": %d}`, accountOf(fee).Key, fee)
	request, _ := http.NewRequest(http.MethodPost, m.url()+api.ActorPath(shipment)+"/customs_fee", strings.NewReader(body))
	request.Header.Set(api.HeaderID, fmt.Sprint(fee))
	request.Header.Set(api.HeaderTimeout, "300")
	response, err := (&http.Client{Transport: f.operator.Transport, Timeout: 400 * time.Millisecond}).Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (f *fees) keepSending(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		time.Sleep(between(random, 0, 200*time.Millisecond))
		if m := pick(random, f.machines...); f.sent > 0 && random.IntN(3) == 0 {
			f.send(m, 1+random.IntN(f.sent))
		} else if f.send(m, f.sent+1) {
			f.sent++
		}
	}
}

// recoverFromALaggard loses two nodes as a third comes back, which has missed some seconds.
func (f *fees) recoverFromALaggard() {
	all := each(f.rand.Perm(f.Nodes), func(i int) *machine { return f.machines[i] })
	f.run(nil, all[:1])
	time.Sleep(between(f.rand, 3*time.Second, 8*time.Second))
	f.run(all[:1], all[1:3])
	time.Sleep(gossipSettles)
	_ = f.recover(all[f.Nodes-1]) // a refusal is no failure
	time.Sleep(pick(f.rand, 0, 20*time.Millisecond, 5*time.Second))
}

func (f *fees) playRecoveries() error {
	for _, m := range f.machines {
		m.setClock(0)
	}
	if err := f.found(); err != nil {
		return err
	} else if err := f.awaitWhole(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	var client sync.WaitGroup
	defer client.Wait()
	defer stop()
	client.Go(func() { f.keepSending(ctx, env.Seeded(f.Seed, 2)) })
	for range 1 + f.rand.IntN(3) {
		time.Sleep(2 * time.Second)
		f.recoverFromALaggard()
		pick(f.rand, f.recoverInACut, f.recoverAndAbandon, func() {}, func() {})()
		f.letAllMeet()
		if _, err := f.choose(); err != nil {
			return err
		}
	}
	return nil
}

func (f *fees) playWithFees() error {
	if err := f.playRecoveries(); err != nil {
		return err
	}
	for after, more := "", true; more; more = after != "" {
		var list api.ForgottenList
		if err := f.get("/v1/mail?after="+after, &list); err != nil {
			return err
		}
		f.forgotten, after = f.forgotten+len(list.Mail), list.Next
	}
	f.sent++ // which may have been applied unacknowledged
	for fee := 1; fee <= f.sent; fee++ {
		for try := 0; !f.send(f.machines[0], fee); try++ {
			if try == 50 {
				return fmt.Errorf("fee %d is never acknowledged", fee)
			}
		}
	}
	if err := f.releaseMail(); err != nil {
		return err
	}
	charged, err := f.judgeParked()
	for fee := 1; fee <= f.sent && err == nil; fee++ {
		if charged[fee] {
			continue
		}
		f.lost++
		err = fmt.Errorf("fee %d is never charged, and no plan names %v", fee, accountOf(fee))
		for _, founding := range f.founded {
			if founding.restarts(accountOf(fee)) {
				err = nil
			}
		}
	}
	return err
}

func (f *fees) get(path string, into any) error {
	return f.request(http.MethodGet, f.machines[0].url()+path, 10*time.Second, nil, into)
}

// charged reads the accounts' histories, and fails if one has a fee twice.
func (f *fees) charged() (map[int]bool, error) {
	charged := map[int]bool{}
	for account := range feeAccounts {
		for from, more := 1, true; more; {
			var page api.History
			if err := f.get(fmt.Sprint(api.ActorPath(accountOf(account)), "/history?from=", from), &page); err != nil {
				return nil, err
			}
			for _, turn := range page.Turns {
				var charge freight.Charge
				if turn.Message != "charge" || turn.Outcome != "applied" {
					continue
				} else if err := json.Unmarshal(turn.Body, &charge); err != nil || charged[int(charge.Cents)] {
					return nil, fmt.Errorf("fee %d is charged twice (%v)", charge.Cents, err)
				}
				charged[int(charge.Cents)] = true
			}
			from, more = from+len(page.Turns), len(page.Turns) > 0
		}
	}
	return charged, nil
}

// releaseMail says that all fees have been sent again. No two share any work, so nothing need be skipped first.
func (f *fees) releaseMail() error {
	time.Sleep(10 * time.Second)
	var (
		parked api.StuckList
		list   api.ForgottenList
	)
	if err := cmp.Or(f.get("/v1/parked", &parked), f.get("/v1/mail", &list)); err != nil {
		return err
	}
	for _, p := range parked.Messages {
		if p.Doubt != api.Traced && p.Doubt != api.Unreleased && p.Doubt != api.NeedsVerdict {
			return fmt.Errorf("%+v is parked before the release", p)
		}
	}
	for order, more := (api.MailRelease{History: list.History}), true; more; more = order.After != "" {
		var page api.ForgottenList
		if err := f.request(http.MethodPost, f.machines[0].url()+"/v1/mail/release", 10*time.Second, order, &page); err != nil {
			return err
		}
		order.After = page.Next
	}
	return nil
}

// outlastsRelease reports whether a message may still be parked. One that only awaited the release may
// if a recovery has found it parked at its receiver, or a second one has made its sender forget it.
func (f *fees) outlastsRelease(p api.Stuck) bool {
	switch p.Doubt {
	case api.NeedsVerdict:
		return f.recoveriesOf(p.Actor) > 0
	case api.Unreleased:
		return f.recoveriesOf(p.From) > 1
	}
	return p.Doubt == api.Traced
}

func (f *fees) recoveriesOf(actor string) (recoveries int) {
	a, _ := ident.ParseActor(actor)
	for _, founding := range f.founded {
		if founding.restarts(a) {
			recoveries++
		}
	}
	return recoveries
}

// judgeParked plays an operator who skips a parked charge if the account has had it, until none is left.
func (f *fees) judgeParked() (map[int]bool, error) {
	for {
		time.Sleep(10 * time.Second)
		var parked api.StuckList
		charged, err := f.charged()
		if err == nil {
			err = f.get("/v1/parked", &parked)
		}
		if err != nil || len(parked.Messages) == 0 {
			return charged, err
		}
		for _, p := range parked.Messages {
			var charge freight.Charge
			if err := f.get("/v1/parked/message?actor="+p.Actor+"&id="+p.ID, &p); err != nil {
				return nil, err
			} else if err := json.Unmarshal(p.Body, &charge); err != nil || !f.outlastsRelease(p) {
				return nil, fmt.Errorf("%+v is parked (%v)", p, err)
			}
			verb, count := "retry", &f.retried
			if charged[int(charge.Cents)] {
				verb, count = "skip", &f.skipped
			}
			*count++
			if err := f.request(http.MethodPost, f.machines[0].url()+"/v1/parked/"+verb, 10*time.Second, api.Unpark{Actor: p.Actor, ID: p.ID}, nil); err != nil {
				return nil, err
			}
		}
	}
}
