package frozen

import (
	"encoding/gob"
	"math/big"
	"testing"
	"time"
)

// everyGob has each kind of thing that a gob can hold.
type everyGob struct {
	Flag    bool
	Amount  float64
	Wave    complex128
	Text    string
	Owner   [2]int
	Items   []everyGob
	ByPort  map[string]*everyGob
	Held    []any
	At      time.Time
	Owed    *big.Int
	Written gobbed[of[int]]
}

type heldInGob struct{ Inner any }

func TestGobIsMeasuredByItsFields(t *testing.T) {
	gob.Register(heldInGob{})
	gob.Register(map[int][]string{})
	form := func(change func(*everyGob)) []byte {
		inner := everyGob{true, 0.1, 2i, "paid", [2]int{1, 900}, nil, nil, []any{1, nil, heldInGob{map[int][]string{7: {"a"}}}}, time.Unix(9, 0), big.NewInt(9), gobbed[of[int]]{of[int]{9}}}
		change(&inner)
		data, err := (&gobbed[everyGob]{everyGob{Items: []everyGob{{}, {ByPort: map[string]*everyGob{"Oslo": &inner}}}}}).MarshalBinary()
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	keeps := func(form, stored []byte) bool {
		kept, _ := gobKeeps(form, form, stored, true)
		return kept
	}
	whole := form(func(*everyGob) {})
	for i, lose := range []func(*everyGob){
		func(g *everyGob) { g.Flag = false },
		func(g *everyGob) { g.Wave = 0 },
		func(g *everyGob) { g.Held[2] = heldInGob{} },
		func(g *everyGob) { g.Owed = nil },
		func(g *everyGob) { g.Written.V.V = 0 },
	} {
		if less := form(lose); !keeps(whole, less) {
			t.Errorf("case %d: a gob that has gained a value has lost one", i)
		} else if keeps(form(func(g *everyGob) { lose(g); g.Text += " in full, at the port, in cash, and on time" }), whole) {
			t.Errorf("case %d: a longer text hides a lost value", i)
		}
	}
	for i := range whole { // none of these may panic
		damaged := append([]byte(nil), whole...)
		damaged[i] ^= 0x83
		keeps(damaged, whole[:i])
	}
}
