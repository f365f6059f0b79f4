package values

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

type (
	flatLine struct {
		Goods  string
		Cents  int64
		Paid   bool
		Kilos  [2]float32
		At     time.Time
		Cached int `json:"-" store:"-"`
	}
	deepLine struct {
		Fees  []int
		Limit *int
	}
	manifest struct {
		Lines, Others []flatLine
		Deep          []deepLine
		Inner         struct{ Lines []flatLine }
	}
)

func TestReusedListsAreStoredAsIfEncodedAfresh(t *testing.T) {
	c, err := ForState(reflect.TypeFor[manifest]())
	if err != nil {
		t.Fatal(err)
	}
	r := rand.New(rand.NewPCG(1, 2))
	zone := func() *time.Location { return time.FixedZone("", 1800*r.IntN(5)) }
	line := func(m *manifest) *flatLine {
		if len(m.Lines) == 0 {
			return new(flatLine)
		}
		return &m.Lines[r.IntN(len(m.Lines))]
	}
	add := func(m *manifest) {
		m.Lines = append(m.Lines, flatLine{Goods: fmt.Sprint(r.IntN(9)), Cents: r.Int64N(999), At: time.Unix(r.Int64N(1e9), 0).In(zone())})
	}
	var global []flatLine // which a handler keeps from one turn to another
	edits := []func(*manifest){
		add, add, add,
		func(m *manifest) { line(m).Cents++ },
		func(m *manifest) { line(m).Goods = fmt.Sprint(r.IntN(9)) },
		func(m *manifest) { line(m).Goods = "\xff" },
		func(m *manifest) {
			line(m).Kilos[1] = float32([]float64{math.NaN(), math.Copysign(0, -1), 1}[r.IntN(3)])
		},
		func(m *manifest) { l := line(m); l.At = l.At.In(zone()) },
		func(m *manifest) { line(m).Cached++ },
		func(m *manifest) { slices.Reverse(m.Lines) },
		func(m *manifest) { m.Lines = m.Lines[len(m.Lines)/8:] },
		func(m *manifest) { m.Lines = m.Lines[:len(m.Lines)*7/8] },
		func(m *manifest) { m.Lines, m.Others = m.Others, m.Lines },
		func(m *manifest) { m.Inner.Lines = m.Lines },
		func(m *manifest) { global = m.Lines },
		func(m *manifest) { m.Others = global },
		func(m *manifest) { m.Deep[0].Fees[0]++ },
		func(m *manifest) { *m.Deep[0].Limit++ },
	}
	stored, _ := c.Encode(nil, &manifest{Deep: []deepLine{{[]int{1, 2, 3, 4}, new(1)}, {}, {}, {}}})
	reused := 0
	for turn := range 5000 {
		var m manifest
		reuse, err := c.DecodeForReuse(stored, &m)
		if err != nil {
			t.Fatal(err)
		}
		for range r.IntN(3) {
			edits[r.IntN(len(edits))](&m)
		}
		want, wantErr := c.Encode(nil, &m)
		got, _, err := c.EncodeReusing(reuse, &m)
		if !bytes.Equal(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) {
			t.Fatalf("turn %d stores\n%x, %v, and not\n%x, %v", turn, got, err, want, wantErr)
		}
		if count, _ := reuse.prefix(c.forms[0].fields[0].node, (*sliceHeader)(c.forms[0].address(&m))); count > 0 {
			reused++
		}
		if reuse.Release(); err == nil && r.IntN(5) > 0 { // or else the run is discarded
			stored = got
		}
	}
	if reused < 1000 {
		t.Errorf("only %d turns reused their lines", reused)
	}
}
