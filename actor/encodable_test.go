package actor_test

import (
	"context"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Coins is a message, a request and a reply. A big.Int has MarshalJSON only on its pointer.
type Coins struct{ N big.Int }

type Purse struct{ Total big.Int }

const mint actor.Service[Coins, Coins] = "mint"

func (m Coins) Answer(t *actor.Turn[Purse]) (Coins, error) {
	actor.Call(t, mint, m, Minted(m))
	return m, nil
}

type Minted Coins

func (m Minted) Resume(t *actor.Turn[Purse], reply Coins, _ error) error {
	t.State.Total.Add(&m.N, &reply.N)
	return nil
}

func TestMarshalersOnPointersAreUsed(t *testing.T) {
	w := actortest.New(t, actor.Define("purse", actor.OnQuestion[Coins]("coins"), actor.OnAnswer[Minted]("minted")))
	w.Provide(mint.Provide(func(_ context.Context, _ string, c Coins) (Coins, error) { return c, nil }, actor.Limits{}))
	reply, err := actortest.Ask(w, actor.Key[Purse]("p"), Coins{*big.NewInt(7)})
	if purse := actortest.Read(w, actor.Key[Purse]("p")); err != nil || reply.N.Int64() != 7 || purse.Total.Int64() != 14 {
		t.Errorf("the reply is %v, %v, and the total %v; want 7 and 14", &reply.N, err, &purse.Total)
	}
}

// Each of these would be saved without an error, and without some of its data.
func TestStateThatWouldLoseDataIsRejected(t *testing.T) {
	type (
		balances struct{ ByName map[string]Coins }
		stamped  struct {
			time.Time
			Count int
		}
		log      struct{ Entries []stamped }
		Buyer    struct{ ID string }
		Seller   struct{ ID string }
		contract struct {
			Buyer
			Seller
		}
		shadowed struct {
			*Buyer
			Number int `json:"ID,omitempty"`
		}
	)
	for want, definition := range map[string]actor.Definition{
		"ByName.N is a big.Int inside a map": actor.Define[balances]("g"),
		"stamped embeds time.Time":           actor.Define[stamped]("g"),
		"Entries embeds time.Time":           actor.Define[log]("g"),
		`contract has two fields named "ID"`: actor.Define[contract]("g"),
		`shadowed has two fields named "ID"`: actor.Define[shadowed]("g"),
	} {
		if _, err := actor.Registry(definition); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAwkwardButSoundState(t *testing.T) {
	type (
		day   struct{ time.Time }
		Party struct{ ID string }
		Chain struct{ *Chain }
		tree  struct {
			Party
			Chain
			Buyer    Party
			Since    day
			ByDay    map[int]*tree
			Sums     map[string]*big.Int
			Series   map[string][]big.Int
			Anything any
			Cache    chan int `json:"-" store:"-"`
		}
	)
	compile(t, actor.Define[tree]("gauge"))
}

// Flags keeps the slice that it is decoded from, and encodes as that same slice.
type Flags struct{ bits []byte }

func (f *Flags) MarshalBinary() ([]byte, error) { return f.bits, nil }

func (f *Flags) UnmarshalBinary(data []byte) error {
	f.bits = data
	return nil
}

func init() {
	actor.ByMethods[Flags]("bits")
	actor.UnchangedMarshalers[Flags]()
}

type Raise struct{}

func (Raise) Apply(t *actor.Turn[Flags]) error {
	t.State.bits[0] = 1
	return nil
}

// The journal compares the state before a turn with the state after it, and writes
// none if they are equal. So a handler that could change the first would lose its turn.
func TestBinaryStateIsTheHandlersOwnCopy(t *testing.T) {
	typ := compile(t, actor.Define("gauge", actor.On[Raise]("raise")))
	old := app.State{Version: 1, Data: []byte{0}}
	swept, err := typ.RewriteState(old)
	wantNoError(t, "sweeping", err)
	for _, before := range []app.State{old, swept} {
		was := string(before.Data)
		out, err := typ.Handlers["raise"].Run(input(`{}`, before))
		if after, _ := app.CutValue(out.State.Data); err != nil || string(before.Data) != was || after.Fields[len(after.Fields)-1] != 1 {
			t.Errorf("the state before is now %v, and the state after %v, %v", before.Data, out.State.Data, err)
		}
	}
}
