package gate_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

// methods are those of one release's type, whose fields are V.
type methods[V any] interface {
	write(V) any
	read([]byte, *V) error
}

// first and second are two forms of a type. The second lists the first.
type (
	first[V any, M methods[V]]  struct{ V V }
	second[V any, M methods[V]] struct{ V V }
)

func (f first[V, M]) MarshalJSON() ([]byte, error)   { return json.Marshal((*new(M)).write(f.V)) }
func (f *first[V, M]) UnmarshalJSON(b []byte) error  { return (*new(M)).read(b, &f.V) }
func (s second[V, M]) MarshalJSON() ([]byte, error)  { return json.Marshal((*new(M)).write(s.V)) }
func (s *second[V, M]) UnmarshalJSON(b []byte) error { return (*new(M)).read(b, &s.V) }

func init() {
	actor.ByMethods[first[cents, plain[cents]]]("fee-1")
	actor.ByMethods[second[cents, plain[cents]]]("fee-2", "fee-1")
	actor.NotStored[second[taxed, plain[taxed]]]("V.Note")
}

type plain[V any] struct{}

func (plain[V]) write(v V) any             { return v }
func (plain[V]) read(b []byte, v *V) error { return json.Unmarshal(b, v) }

type encrypted[V any] struct{}

func mask(b []byte) []byte {
	for i := range b[8:] {
		b[8+i] ^= b[i%8]
	}
	return b
}

func (encrypted[V]) write(v V) any {
	return mask(append([]byte(rand.Text()[:8]), must.Get(json.Marshal(v))...))
}

func (encrypted[V]) read(b []byte, v *V) error {
	var masked []byte
	if err := json.Unmarshal(b, &masked); err != nil {
		return err
	}
	return json.Unmarshal(mask(masked)[8:], v)
}

// shredded has lost its key, and gives nothing.
type shredded[V any] struct{ encrypted[V] }

func (shredded[V]) read([]byte, *V) error { return nil }

type encryptedDollars struct{ encrypted[cents] }

func (e encryptedDollars) read(b []byte, v *cents) error {
	defer func() { v.Cents *= 100 }()
	return e.encrypted.read(b, v)
}

type inDollars struct{}

func (inDollars) write(v cents) any { return cents{v.Cents / 100} }
func (inDollars) read(b []byte, v *cents) error {
	defer func() { v.Cents *= 100 }()
	return json.Unmarshal(b, v)
}

type asAmount struct{}

func (asAmount) write(v cents) any { return amount{v.Cents} }
func (asAmount) read(b []byte, v *cents) error {
	return json.Unmarshal(b, &struct{ Amount *int64 }{&v.Cents})
}

type fromCents struct{ plain[amount] }

func (fromCents) read(b []byte, v *amount) error {
	return json.Unmarshal(b, &struct{ Cents, Amount *int64 }{&v.Amount, &v.Amount})
}

// byTable knows all the amounts that were ever stored as cents.
type byTable struct{ plain[amount] }

func (byTable) read(b []byte, v *amount) error {
	var both struct{ Cents, Amount int64 }
	err := json.Unmarshal(b, &both)
	v.Amount = both.Amount + map[int64]int64{1: 500, 2: 900}[both.Cents]
	return err
}

// wary does something about an amount that it takes for impossible.
type wary[R interface{ react() error }] struct{ plain[cents] }

func (wary[R]) read(b []byte, v *cents) error {
	if err := json.Unmarshal(b, v); err != nil || v.Cents < 1000 {
		return err
	}
	return (*new(R)).react()
}

type (
	refuses struct{}
	panics  struct{}
	stalls  struct{}
)

func (refuses) react() error { return errors.New("too much") }
func (panics) react() error  { panic("too much") }
func (stalls) react() error  { time.Sleep(time.Hour); return nil }

func TestVerdictsOnWhatMethodsMakeOfEarlierBytes(t *testing.T) {
	type (
		lines struct {
			Lines []*struct{ Due time.Time }
		}
		otherLines struct {
			Lines []*struct{ By time.Time }
		}
	)
	fee, withNote, secret := state[first[cents, plain[cents]]](), state[first[noted, plain[noted]]](), state[first[cents, encrypted[cents]]]()
	renamed := state[second[amount, fromCents]]()
	checkVerdicts(t, []verdictCase{
		{"the same methods", history(fee), state[first[cents, plain[cents]]](), "admitted"},
		{"the same cipher", history(secret), state[first[cents, encrypted[cents]]](), "admitted"},
		{"another unit under one name", history(fee), state[first[cents, inDollars]](), "refused V.Cents of 2000 is now read as 200000"},
		{"another member under one name", history(fee), state[first[cents, asAmount]](), "refused is now read as 0"},
		{"another unit within a cipher", history(secret), state[first[cents, encryptedDollars]](), "refused is now read as 200000"},
		{"a cipher whose first key is destroyed", history(secret), state[first[cents, shredded[cents]]](), "warned"},
		{"its next form's restart", history(secret, state[second[amount, encrypted[amount]]]()), state[second[amount, encrypted[amount]]](), "warned"},
		{"another member in a message", history(message[[]first[cents, plain[cents]]]()), message[[]first[cents, asAmount]](), "refused is now read as 0"},
		{"the same in the old type of a Migrate", history(fee), state(migrate[first[cents, asAmount], cents]()), "refused is now read as 0"},
		{"a Migrate from the type as it was", history(fee), state(migrate[first[cents, plain[cents]], first[cents, asAmount]]()), "admitted"},
		{"a new check of the amount", history(fee), state[first[cents, wary[refuses]]](), "admitted"},
		{"one that panics", history(fee), state[first[cents, wary[panics]]](), "admitted"},

		{"a listed form that is read", history(fee), renamed, "admitted"},
		{"its rollback", history(fee, renamed), fee, "warned"},
		{"one that is read in another unit", history(fee), state[second[cents, inDollars]](), "admitted"},
		{"one that is read through a table", history(fee), state[second[amount, byTable]](), "admitted"},
		{"one that is not read", history(fee), state[second[amount, plain[amount]]](), "refused leaves V.Amount empty"},
		{"one that is no longer read", history(fee, renamed), state[second[amount, plain[amount]]](), "refused leaves V.Amount empty"},
		{"once that is retired", must.Get(history(fee, renamed).Without(fee[0].Name())), state[second[amount, plain[amount]]](), "admitted"},
		{"one whose member is not read", history(fee), state[second[cents, asAmount]](), "refused leaves V.Cents empty"},
		{"one that is not read within a cipher", history(secret), state[second[amount, encrypted[amount]]](), "refused leaves V.Amount empty"},
		{"one that is not read within a list", history(state[first[lines, plain[lines]]]()), state[second[otherLines, plain[otherLines]]](), "refused V.Lines.By"},
		{"an added field", history(fee), state[second[noted, plain[noted]]](), "admitted"},
		{"a removed one", history(withNote), state[second[cents, plain[cents]]](), "admitted"},
		{"one that is let go beside a new one", history(withNote), state[second[taxed, plain[taxed]]](), "admitted"},
	})
}

func TestMethodsThatStallDoNotHoldUpARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		got := summary(history(state[first[cents, plain[cents]]]()).Judge(state[first[cents, wary[stalls]]]()))
		if took := time.Since(began); got != "admitted" || took > 5*time.Second {
			t.Errorf("after %v it is %s", took, got)
		}
		time.Sleep(24 * time.Hour)
	})
}

func TestFileHasNoSpecimensThatNeedAKey(t *testing.T) {
	if open, secret := gate.Unkeyed(state[first[cents, plain[cents]]]()), gate.Unkeyed(state[first[cents, encrypted[cents]]]()); open[0].Specimens == nil || secret[0].Specimens != nil {
		t.Errorf("a plain type has %v, and a cipher %v", open[0].Specimens, secret[0].Specimens)
	}
}
