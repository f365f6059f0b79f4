package sweep_test

// This file is compiled with 3d76f26 too, by testdata/write.sh. Its stored types must not change.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// How many of each there are. Each has its number for a key.
const crates, pallets, relics = 150, 20, 3

var (
	// mended is when the bank answers, and a jam can be handled. The rows were written long before.
	mended = time.Date(2000, 1, 1, 6, 0, 0, 0, time.UTC)
	// due is when each crate's timer is.
	due = mended.Add(10 * time.Minute)
)

type (
	crate struct {
		Seal                       seal
		Fees, Due, Beats, Paid, In int
		Said                       []string `json:",omitempty"`
	}
	ledger struct{ Jams, Charges, Cents int }
	pallet struct{ Kilos int }
	relic  struct{ Name, Origin string }
	line   struct {
		Cents int
		Seal  seal
	}

	// seal is slow to read for half of the crates, so that a sweep lasts long enough to be disturbed.
	seal struct{ text string }
)

func (s seal) MarshalText() ([]byte, error) { return []byte(s.text), nil }

func (s *seal) UnmarshalText(text []byte) error {
	if s.text = string(text); strings.HasPrefix(s.text, "seal-") {
		onSeal(s.text)
	}
	return nil
}

var onSeal = func(text string) {
	if odd := text[len(text)-1]%2 == 1; odd && time.Now().Before(mended) {
		time.Sleep(2 * time.Second)
	}
}

const (
	lines actor.Collection[crate, string, line] = "lines"
	bank  actor.Service[debit, voucher]         = "bank"
)

type (
	// stock gives a crate every kind of row. Some kinds only one crate in ten gets.
	stock struct{ N int }
	fee   struct{ Line string }
	ring  struct{ Cents int }
	beat  struct{ By int }
	debit struct {
		Crate int
		Memo  string
	}
	voucher struct{ Cents int }
	paid    struct{ Extra int }
	jam     struct{ Back actor.Key[crate] }
	charge  struct{ Cents int }
	tally   struct{ Plus int }
	tallied struct{ Note string }
	snag    struct{ Note string }
	find    struct{ Name, Origin string }
)

func linesOf(n int) int {
	if n == 0 {
		return 600 // more than a step of the sweep takes
	}
	return n % 3
}

func (m stock) Apply(t *actor.Turn[crate]) error {
	t.State.Seal, t.State.In = seal{fmt.Sprint("seal-", m.N)}, m.N
	for i := range linesOf(m.N) {
		item := line{Cents: m.N + i}
		if m.N > 0 {
			item.Seal = t.State.Seal
		}
		lines.Put(t, fmt.Sprintf("%03d", i), item)
	}
	t.SetTimerAt("due", due, ring{m.N + 1})
	own := actor.Key[ledger](t.Key())
	switch m.N % 10 {
	case 1:
		t.RepeatTimer("beat", due, time.Hour, beat{1})
	case 2:
		actor.Call(t, bank, debit{m.N, "small"}, paid{1})
	case 3:
		actor.Call(t, bank, debit{m.N, strings.Repeat("large <&> ", 200)}, paid{1})
	case 4: // parked mail, and more behind it
		actor.Send(t, own, jam{})
		actor.Send(t, own, charge{m.N})
	case 5:
		t.SetTimer("snag", time.Second, snag{"timer"})
	}
	if m.N == 6 { // an answer behind parked mail
		actor.Ask(t, own, tally{7}, 24*time.Hour, tallied{"asked"})
	}
	return nil
}

func (m fee) Apply(t *actor.Turn[crate]) error {
	t.State.Fees++
	item, _ := lines.Get(t, m.Line)
	item.Cents += 1000
	lines.Put(t, m.Line, item)
	return nil
}

func (m ring) Apply(t *actor.Turn[crate]) error { t.State.Due += m.Cents; return nil }
func (m beat) Apply(t *actor.Turn[crate]) error { t.State.Beats += m.By; return nil }

func (m paid) Resume(t *actor.Turn[crate], v voucher, err error) error {
	t.State.Paid += v.Cents + m.Extra
	return err
}

func (m tallied) Resume(t *actor.Turn[crate], v voucher, err error) error {
	t.State.Said = append(t.State.Said, fmt.Sprint(m.Note, " ", v.Cents, " ", err))
	return nil
}

func failUntilMended(now time.Time) {
	if now.Before(mended) {
		panic("not mended yet")
	}
}

func (m snag) Apply(t *actor.Turn[crate]) error {
	failUntilMended(t.Now())
	t.State.Said = append(t.State.Said, m.Note)
	return nil
}

func (jam) Apply(t *actor.Turn[ledger]) error {
	failUntilMended(t.Now())
	t.State.Jams++
	return nil
}

func (m charge) Apply(t *actor.Turn[ledger]) error {
	t.State.Charges, t.State.Cents = t.State.Charges+1, t.State.Cents+m.Cents
	return nil
}

func (m tally) Answer(t *actor.Turn[ledger]) (voucher, error) {
	actor.Send(t, actor.Key[crate](t.Key()), snag{"mail"})
	return voucher{m.Plus}, nil
}

func (m find) Apply(t *actor.Turn[relic]) error { t.State = relic(m); return nil }

var (
	crateType = actor.Define("crate", actor.On[stock]("stock"), actor.On[fee]("fee"), actor.On[ring]("ring"), actor.On[beat]("beat"), actor.On[snag]("snag"),
		actor.OnAnswer[paid]("paid"), actor.OnAnswer[tallied]("tallied"), actor.Holds(lines))
	ledgerType = actor.Define("ledger", actor.On[jam]("jam"), actor.On[charge]("charge"), actor.OnQuestion[tally]("tally"))
	relicType  = actor.Define("relic", actor.On[find]("find"))
)

// teller is the bank. It notes what each key has asked for.
type teller struct {
	mu    sync.Mutex
	asked map[string]debit
}

func (b *teller) provider() actor.Provider {
	b.asked = map[string]debit{}
	return bank.Provide(func(_ context.Context, key string, d debit) (voucher, error) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.asked[key] = d; time.Now().Before(mended) {
			return voucher{}, errors.New("the bank is shut")
		}
		return voucher{d.Crate}, nil
	}, actor.Limits{})
}
