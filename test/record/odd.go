package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
)

// oddities are judged by the final states of actors that get nothing else.
var oddities struct {
	sync.Mutex
	checks []func()
}

func atTheEnd(check func()) {
	oddities.Lock()
	defer oddities.Unlock()
	oddities.checks = append(oddities.checks, check)
}

func checkOdd() {
	for _, check := range oddities.checks {
		check()
	}
}

func finalState(actor string) (position int64, s state) {
	for range 30 {
		var got struct{ State state }
		if a := ask(pick(all()), "GET", "/v1/actors/"+actor, "", 5000); a.Status == http.StatusOK {
			must(json.Unmarshal(a.raw, &got))
			return a.Position, got.State
		}
		sleep(0.5)
	}
	must(fmt.Errorf("the state of %s cannot be read", actor))
	return
}

func byHeader(n *node, key, message, id, body string, ms int) answer {
	return ask(n, "POST", "/v1/actors/shipment/"+key+"/"+message, body, ms, "Idempotency-Key", id)
}

// byBatch sends one entry, with more fields if they are given.
func byBatch(key, message, id, body, more string) answer {
	a := ask(pick(all()), "POST", "/v1/batch", fmt.Sprintf(`{"sends":[{"type":"shipment","key":%q,"message":%q,"id":%q,%s"body":%s}]}`, key, message, id, more, body), timeout())
	var got struct{ Results []answer }
	if a.Status == http.StatusOK && json.Unmarshal(a.raw, &got) == nil {
		return got.Results[0]
	}
	return a
}

// misspelt sends a field that a message, or a batch's entry, does not have. It must never have a turn.
func misspelt() {
	key := fmt.Sprint("misspelt", serial.Add(1))
	m := pick([][3]string{
		{"carrier_event", `{"cod":"delivered"}`},
		{"payment", `{"cnets":5}`},
		{"customs_fee", `{"account":"odd","cents":5,"curency":"EUR"}`},
		{"set_deadline", `{"name":"d","due":4000000000000}`},
		{"set_manifest", `{"lines":[{"goods":"tea","peices":3}]}`},
		{"payment", `{"cents":5}`, `"afer":"never",`},
	})
	var a answer
	if m[2] != "" || rand.IntN(2) == 0 {
		a = byBatch(key, m[0], "1", m[1], m[2])
	} else {
		a = byHeader(pick(all()), key, m[0], "1", m[1], timeout())
	}
	atTheEnd(func() {
		if position, _ := finalState("shipment/" + key); position != 0 || !a.doubtful() && a.Status != 400 && a.Status != 429 {
			violation("odd", "%v got %d, and its actor is at position %d", m, a.Status, position)
		}
	})
	sleep(0.3)
}

// padded sends one fee both ways, under an id that a header does not carry unchanged. Either may refuse it.
func padded() {
	key, fee := fmt.Sprint("padded", serial.Add(1)), `{"account":"odd","cents":5}`
	id := pick([]string{"INV-1 ", " INV-1", "INV-1\t", "\tINV-1", " INV-1   ", "INV 1"})
	var answers [2]answer
	for _, i := range rand.Perm(2) {
		if i == 0 {
			answers[i] = byHeader(pick(all()), key, "customs_fee", id, fee, timeout())
		} else {
			answers[i] = byBatch(key, "customs_fee", id, fee, "")
		}
	}
	atTheEnd(func() {
		if _, s := finalState("shipment/" + key); s.Fees > 1 || s.Fees == 0 && (answers[0].Status == 200 || answers[1].Status == 200) {
			violation("once", "a fee with the id %q got %d by header and %d in a batch, and was applied %d times", id, answers[0].Status, answers[1].Status, s.Fees)
		}
	})
	sleep(0.5)
}

// redelivery pipelines a chain whose first message is late, and whose middle ones were applied earlier.
// All but the first are in one batch, so the node has what it needs to keep the order.
func redelivery() {
	key := uneven()
	var earlier []*send
	for range 1 + rand.IntN(3) {
		s := newSend(key)
		for earlier = append(earlier, s); !s.try(pick(all()), timeout()); sleep(0.05) {
			if stopping.Load() {
				return
			}
		}
	}
	first, last := newSend(key), newSend(key)
	batch, after := []*send{last}, first.ID
	for _, s := range earlier {
		batch, after = append(batch, &send{Key: key, Message: s.Message, ID: s.ID, Body: s.Body, After: after}), s.ID
	}
	rec.Lock()
	last.After, last.Behind = after, first.ID
	rec.Unlock()
	var late sync.WaitGroup
	defer late.Wait()
	late.Go(func() {
		for sleep(0.5 * rand.Float64()); !first.try(pick(all()), timeout()) && !stopping.Load(); {
			sleep(0.05)
		}
	})
	copies := append([]*send(nil), batch[1:]...)
	rand.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	for len(tryBatch(batch, pick(all()))) > 0 && !stopping.Load() {
		sleep(0.05)
	}
	for i, again := range copies {
		for _, a := range again.Attempts {
			if a.saved() {
				earlier[i].note(a)
			}
		}
	}
}

// hugeFees sends fees that no total can hold to one account. Any may be refused, but each that a shipment takes must be charged.
func hugeFees() {
	account := fmt.Sprint("huge", serial.Add(1))
	amounts := []int64{math.MaxInt64 >> pick([]int{0, 1, 10}), math.MaxInt64 >> rand.IntN(2), math.MaxInt64, 900}
	for i, cents := range amounts {
		byHeader(pick(all()), fmt.Sprint(account, "-", i), "customs_fee", "1", fmt.Sprintf(`{"account":%q,"cents":%d}`, account, cents), 5000)
	}
	atTheEnd(func() {
		var fees int64
		for i := range amounts {
			_, s := finalState(fmt.Sprint("shipment/", account, "-", i))
			fees += s.Fees
		}
		charged := int64(0)
		for _, t := range fetch("account/" + account) {
			if t.Message == "charge" && t.Outcome == "applied" {
				charged++
			}
		}
		if charged != fees {
			violation("fees", "shipments took %d of the fees %v, and the account was charged %d", fees, amounts, charged)
		}
	})
	sleep(3)
}

// oversize has turns fail for their size just as a timer of the same actor comes due. Other large actors must go on.
func oversize() {
	oblige("oversize")
	faults++
	manifest := func(line string, n int) string { return `{"lines":[` + strings.Repeat(line+",", n-1) + line + `]}` }
	prefix, small := fmt.Sprint("large", serial.Add(1), "-"), manifest(`{"marks":"m","goods":"tea","pieces":1}`, 30)
	insist := func(key, message, body string) {
		start := now()
		for byHeader(pick(all()), key, message, message, body, 2000).Status != 200 {
			if sleep(0.1); now() > start+15000 {
				violation("resume", "%s, of 2 KiB, has taken no %s for 15 s after others' turns were too large", key, message)
				return
			}
		}
	}
	const actors = 24
	var wg sync.WaitGroup
	for i := range actors {
		wg.Go(func() { insist(fmt.Sprint(prefix, i), "set_manifest", small) })
	}
	wg.Wait()
	for i := range 8 {
		ask(pick(all()), "POST", "/v1/batch", fmt.Sprintf(`{"sends":[{"type":"shipment","key":"%s%d","message":"set_deadline","id":"d","body":{"name":"d","due_ms":1}},
			{"type":"shipment","key":"%[1]s%[2]d","message":"set_manifest","id":"big","body":%s}]}`, prefix, i, manifest("{}", 200_000)), 5000)
	}
	for i := range actors {
		wg.Go(func() { insist(fmt.Sprint(prefix, i), "payment", `{"cents":1}`) })
	}
	wg.Wait()
}
