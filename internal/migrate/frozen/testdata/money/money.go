// Package money has types with unexported fields, for the tests of binary states that hold another package's.
package money

import (
	"encoding/json"
	"fmt"
	"time"
)

// Net is an amount.
type Net struct{ cents int64 }

// Renamed is a Net whose field has another name.
type Renamed struct{ minor int64 }

// Gross is a Net in a later release, whose form has gained a tax unless that is zero.
type Gross struct{ cents, tax int64 }

// Cached is a Net in another version of its library, with the same form.
type Cached struct {
	cents int64
	shown string
}

func NewNet(cents int64) Net          { return Net{cents} }
func NewGross(cents, tax int64) Gross { return Gross{cents, tax} }
func NewCached(cents int64) Cached    { return Cached{cents, fmt.Sprint(cents)} }

type wire struct {
	Cents int64
	Tax   int64 `json:",omitzero"`
}

func read(form []byte) (w wire) {
	_ = json.Unmarshal(form, &w) // the tests give only what was written
	return w
}

func (m Net) MarshalText() ([]byte, error)     { return json.Marshal(wire{Cents: m.cents}) }
func (m Net) GobEncode() ([]byte, error)       { return m.MarshalText() }
func (m Renamed) GobEncode() ([]byte, error)   { return Net{m.minor}.GobEncode() }
func (m Cached) GobEncode() ([]byte, error)    { return Net{m.cents}.GobEncode() }
func (m Gross) GobEncode() ([]byte, error)     { return json.Marshal(wire{m.cents, m.tax}) }
func (m *Net) GobDecode(form []byte) error     { m.cents = read(form).Cents; return nil }
func (m *Renamed) GobDecode(form []byte) error { m.minor = read(form).Cents; return nil }
func (m *Cached) GobDecode(form []byte) error  { *m = NewCached(read(form).Cents); return nil }
func (m *Gross) GobDecode(form []byte) error {
	*m = Gross{read(form).Cents, read(form).Tax}
	return nil
}

// Rates is a table that other goroutines write, under a lock that no field shows.
var Rates = map[int]int{}

// Live is a Net with fields that are no part of its form. More stands for those that a release adds.
type Live[More any] struct {
	cents  int64
	readAt int64
	rates  map[int]int
	more   More
}

// Today is the clock of a Live.
var Today int64

func NewLive[More any](cents int64) Live[More] {
	return Live[More]{cents: cents, readAt: Today, rates: Rates, more: *new(More)}
}

func (m Live[_]) GobEncode() ([]byte, error) { return Net{m.cents}.GobEncode() }

func (m *Live[More]) GobDecode(form []byte) error { *m = NewLive[More](read(form).Cents); return nil }

// Swapped has the fields of a Gross, and a form in which they have changed places.
type Swapped Gross

func (m Swapped) GobEncode() ([]byte, error) { return Gross{m.tax, m.cents}.GobEncode() }

func (m *Swapped) GobDecode(form []byte) error {
	*m = Swapped{read(form).Tax, read(form).Cents}
	return nil
}

// Quote is a Net that its maker, and not its form, gives a table which other goroutines use.
type Quote struct {
	cents int64
	table map[int]int
}

func NewQuote(cents int64, table map[int]int) Quote { return Quote{cents, table} }

func (q Quote) Equal(other Quote) bool       { return q.cents == other.cents }
func (q Quote) GobEncode() ([]byte, error)   { return Net{q.cents}.GobEncode() }
func (q *Quote) GobDecode(form []byte) error { q.cents = read(form).Cents; return nil }

// Plain is an amount in one byte. In a later release it is Flagged, and has a flag in a spare bit of that.
type (
	Plain   struct{ cents byte }
	Flagged struct {
		cents byte
		paid  bool
	}
)

func NewPaid(cents byte) Flagged { return Flagged{cents, true} }

func (p Plain) MarshalBinary() ([]byte, error)     { return []byte{p.cents}, nil }
func (p *Plain) UnmarshalBinary(form []byte) error { p.cents = form[0] &^ 128; return nil }

func (f Flagged) MarshalBinary() ([]byte, error) {
	if f.paid {
		return []byte{f.cents | 128}, nil
	}
	return []byte{f.cents}, nil
}

func (f *Flagged) UnmarshalBinary(form []byte) error {
	*f = Flagged{form[0] &^ 128, form[0] >= 128}
	return nil
}

// Due is a time that is stored in seconds. In a later release it is a LocalDue, whose form has gained the offset.
type (
	Due      struct{ at time.Time }
	LocalDue Due
)

func NewLocalDue(at time.Time) LocalDue { return LocalDue{at} }

func (d Due) GobEncode() ([]byte, error) { return json.Marshal([]int64{d.at.Unix()}) }

func (d LocalDue) GobEncode() ([]byte, error) {
	_, offset := d.at.Zone()
	return json.Marshal([]int64{d.at.Unix(), int64(offset)})
}

func (d *Due) GobDecode(form []byte) error {
	err := (*LocalDue)(d).GobDecode(form)
	d.at = d.at.UTC()
	return err
}

func (d *LocalDue) GobDecode(form []byte) error {
	var read [2]int64
	err := json.Unmarshal(form, &read)
	d.at = time.Unix(read[0], 0).In(time.FixedZone("", int(read[1])))
	return err
}
