// Package play is the part of a generated program that is always the same: it passes values
// between two releases, and judges what comes of them. Package pairs writes the rest.
package play

import (
	"encoding"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"time"
)

// Pair is two releases of one program.
type Pair struct {
	Seed     uint64
	Old, New Release
	// Upgrades and RollsBack say that New declares how to read Old's values, and Old New's.
	Upgrades, RollsBack bool
	// Appends says that New has only gained fields at the end, or moved types, which is all that a binary form may do undeclared.
	Appends bool
}

// The verdicts on one passage of a value from a writer to a reader.
const (
	Read         = "read"
	Refused      = "refused" // rightly, or with no promise to the contrary
	SilentLoss   = "silent loss"
	FalseRefusal = "false refusal"
)

// Report is what came of a pair.
type Report struct {
	Seed     uint64
	Verdicts map[string]int
	Faults   map[string]string // the shortest example of a silent loss, and of a false refusal
}

// valuesEach is how many values each release of a pair writes.
const valuesEach = 10

// These are the same fields of each turn's input.
var stamp, fullStamps, digestStamps, detailStamps bool

// Main plays pairs, and prints a line of JSON for each.
func Main(pairs ...func() Pair) {
	flag.BoolVar(&stamp, "stamp", true, "as from cluster version 7")
	flag.BoolVar(&fullStamps, "full", true, "as from cluster version 8")
	flag.BoolVar(&digestStamps, "digests", true, "as from cluster version 9")
	flag.BoolVar(&detailStamps, "details", true, "as from cluster version 10")
	flag.Parse()
	for _, pair := range pairs {
		if err := json.NewEncoder(os.Stdout).Encode(pair().play()); err != nil {
			panic(err)
		}
	}
}

// side is a release in its pair.
type side struct {
	Release
	name     string
	converts bool // it declares how to read the other's values
	appends  bool
}

func (p Pair) play() *Report {
	report := &Report{p.Seed, map[string]int{}, map[string]string{}}
	sides := [2]side{{p.Old, "old", p.RollsBack, false}, {p.New, "new", p.Upgrades, p.Appends}}
	for _, s := range sides {
		if s.err != nil {
			report.note(FalseRefusal, "%s does not start: %v", s.name, s.err)
			return report
		}
	}
	r := rand.New(rand.NewPCG(p.Seed, 1))
	for i := range 2 * valuesEach {
		first, second := sides[i%2], sides[1-i%2]
		value := reflect.New(first.typ).Elem()
		fill(value, r, []float64{1, 0, 0.3, 0.6, 0.3}[i/2%5])
		if _, ok := report.pass(value, first, first); !ok {
			continue
		}
		if there, ok := report.pass(value, first, second); ok {
			// Two passages can each look sound and still lose something between them, as when a zero is omitted.
			if back, ok := report.pass(there, second, first); ok && !first.converts && !second.converts {
				if loss := lostOnTheWay(value, back, second.typ); loss != "" {
					report.note(SilentLoss, "%s, %s, %s: %s", first.name, second.name, first.name, loss)
				}
			}
		}
	}
	return report
}

// lostOnTheWay is [lost] for a value that has come back from another type, which may have dropped fields by declaration.
func lostOnTheWay(wrote, back reflect.Value, through reflect.Type) string {
	if drops(through) {
		return ""
	}
	return lost("", wrote, back)
}

func drops(t reflect.Type) bool {
	switch kindOf(t) {
	case reflect.Invalid:
		return false
	case reflect.Struct:
		for _, f := range fieldsOf(reflect.Zero(t)) {
			if f.dropped() || drops(f.value.Type()) {
				return true
			}
		}
		return false
	}
	return drops(t.Elem())
}

// pass has one release save a value and another read it, and notes the verdict. It returns what was read, if that was right.
func (r *Report) pass(value reflect.Value, from, to side) (read reflect.Value, ok bool) {
	what := fmt.Sprintf("%s to %s, %s", from.name, to.name, show(value))
	_, binary := value.Interface().(encoding.BinaryMarshaler)
	saved, err := from.save(value.Interface())
	if err != nil {
		return read, r.refuse(canBeSaved(value), "%s: not saved: %v", what, err)
	}

	want, due := value, from.typ == to.typ || to.appends || !binary && !from.migrated && promised(value, to.typ)
	if to.converts && from.typ != to.typ {
		want = reflect.New(to.typ).Elem()
		carry(value, want)
		due = canBeSaved(want)
	}
	given, got = nil, nil
	err = to.read(saved)
	read = reflect.ValueOf(got)
	for how, replace := range to.replace {
		if failure := replace(saved); failure != nil && due && err == nil {
			r.note(FalseRefusal, "%s: %s: %v", what, how, failure)
		} else if failure == nil && err != nil && !due && !fitsIn(value, to.typ) {
			r.note(SilentLoss, "%s: %s discards what cannot be read", what, how)
		}
	}
	if err != nil {
		return read, r.refuse(due, "%s: %v", what, err)
	} else if loss := lost("", want, read); loss != "" {
		r.note(SilentLoss, "%s: %s", what, loss)
		return read, false
	}
	r.Verdicts[Read]++
	return read, true
}

// fitsIn reports whether a type has room for all of a value, so that to delete it unread takes nothing unknown away.
func fitsIn(value reflect.Value, t reflect.Type) bool {
	carried := reflect.New(t).Elem()
	carry(value, carried)
	return lost("", value, carried) == ""
}

// canBeSaved reports whether the standard library would give a value back.
// Gob turns a pointer to zero into nil, and so does omitzero one to the zero time.
func canBeSaved(value reflect.Value) bool {
	if binary, ok := value.Interface().(encoding.BinaryMarshaler); ok {
		back := reflect.New(value.Type())
		data, err := binary.MarshalBinary()
		return err == nil && back.Interface().(encoding.BinaryUnmarshaler).UnmarshalBinary(data) == nil && lost("", value, back.Elem()) == ""
	}
	return !hasField(value, func(f field) bool {
		t, ok := f.value.Interface().(*time.Time)
		return ok && t != nil && t.IsZero() && f.omit == "omitzero"
	})
}

func (r *Report) refuse(due bool, format string, args ...any) (ok bool) {
	if due {
		r.note(FalseRefusal, format, args...)
	} else {
		r.Verdicts[Refused]++
	}
	return false
}

func (r *Report) note(fault, format string, args ...any) {
	r.Verdicts[fault]++
	if example := fmt.Sprintf(format, args...); r.Faults[fault] == "" || len(example) < len(r.Faults[fault]) {
		r.Faults[fault] = example
	}
}
