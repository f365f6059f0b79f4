package sim

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/test/checker"
)

// holdPayments is an operator who holds and releases the payments, again and again, through any node and any fault.
// No debit may reach the provider under a hold. One that was made before it may still be on its way.
func (s *simulation) holdPayments(ctx context.Context) error {
	r := env.Seeded(s.Seed, rollbackStream+1)
	insist := func(path string, order api.ServiceHold) (answer api.ServiceHold, tried checker.Command, err error) {
		for giveUp := time.Now().Add(3 * wholeWithin); time.Now().Before(giveUp); time.Sleep(200 * time.Millisecond) {
			m, began := pick(r, s.machines...), s.recorder.Now()
			err = s.request(http.MethodPost, m.url()+path, 5*time.Second, order, &answer)
			tried = append(tried, checker.Request{Node: m.name, Call: began, Return: s.recorder.Now()})
			if err == nil {
				break
			}
		}
		return answer, tried, err
	}
	for wake.After(ctx, between(r, 2*time.Second, 4*time.Second)) {
		hold, holding, err := insist("/v1/calls/hold", api.ServiceHold{Service: "payments"})
		if err != nil {
			return err
		}
		s.log.Info("PAYMENTS HELD")
		time.Sleep(onItsWay)
		before := len(s.provider.Debits())
		time.Sleep(between(r, time.Second, 3*time.Second))
		if err := debitAfter(before, s.provider.Debits()); err != nil {
			return err
		}
		_, releasing, err := insist("/v1/calls/release", hold)
		if err != nil {
			return err
		}
		s.recorder.Hold(checker.Hold{Hold: holding, Release: releasing})
		s.log.Info("PAYMENTS RELEASED")
	}
	return nil
}

// onItsWay is how long an attempt may take to reach the provider, over a slow link.
const onItsWay = 2 * time.Second

func debitAfter(before int, debits []checker.Debit) error {
	if len(debits) > before {
		return fmt.Errorf("the provider got %+v while its calls were held", debits[before])
	}
	return nil
}
