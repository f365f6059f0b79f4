// Package play is the part of a generated program that is always the same: it passes values
// between two releases, and judges what comes of them. Package pairs writes the rest.
package play

import (
	"bytes"
	"encoding"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
)

// Pair is two releases of one program.
type Pair struct {
	Seed     uint64
	Old, New Release
	// Upgrades and RollsBack say that New declares how to read Old's values, and Old New's.
	Upgrades, RollsBack bool
	// Appends says that New has only gained fields at the end, or moved types, which is all that a binary form may do undeclared.
	Appends bool
	// Sealed says that the types are declared ByMethods, and Free that New has only changes that need no declaration.
	Sealed, Free bool
	// Carries says that New has only gained fields, which Old is to keep through its turns.
	Carries bool
	Third   *Third // if any
}

// The verdicts on one passage of a value from a writer to a reader.
const (
	Read         = "read"
	Refused      = "refused" // rightly, or with no promise to the contrary
	SilentLoss   = "silent loss"
	FalseRefusal = "false refusal"
	// LossOnItsWord is a silent loss in a type that is declared actor.ReadsOldValues.
	LossOnItsWord = "loss on the program's word"
	// Swept counts the values that were also written at version 10, rewritten by their own release, and then fared as if they had been new.
	Swept = "swept"
	// DeployRefused counts pairs. They are played all the same, as when an old host meets a new value.
	DeployRefused = "deploy refused"
)

// Report is what came of a pair.
type Report struct {
	Seed     uint64
	Verdicts map[string]int
	Faults   map[string]string // the shortest example of a silent loss, and of a false refusal

	admitted bool // with no warning, so only a word may fail to be read
	// Values from before cluster version 11 are played twice: before the types are declared actor.ReadsOldValues, and after.
	undeclared, declared bool
}

// valuesEach is how many values each release of a pair writes.
const valuesEach = 10

// WriteOld stores a value as a turn did at a cluster version before 11. That writer is kept only for tests, so the generated program hands it in.
type WriteOld func(version int, value any, state bool, earlier []reflect.Type) ([]byte, error)

// lastOldVersion is the last cluster version whose values are for the frozen reader.
const lastOldVersion = 10

var (
	writeOld WriteOld
	version  int
)

// Main plays pairs, and prints a line of JSON for each.
func Main(old WriteOld, pairs ...func() Pair) {
	writeOld = old
	flag.IntVar(&version, "version", lastOldVersion+1, "the cluster version that writes the values")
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
	sealed   bool
	other    reflect.Type
}

// saveOld is [Release.save] at an earlier cluster version.
func (s side) saveOld(value reflect.Value, version int) (saved stored, err error) {
	if saved, err = s.save(reflect.Zero(s.typ).Interface()); err != nil {
		return saved, err
	}
	var earlier []reflect.Type
	if s.converts && !s.blind {
		earlier = append(earlier, s.other)
	}
	pointer := reflect.New(s.typ)
	pointer.Elem().Set(value)
	*saved.value(), err = writeOld(version, pointer.Interface(), saved.state.Version != 0, earlier)
	return saved, err
}

func (p Pair) play() *Report {
	report := &Report{Seed: p.Seed, Verdicts: map[string]int{}, Faults: map[string]string{}}
	sides := [2]side{{p.Old, "old", p.RollsBack, false, p.Sealed, p.New.typ}, {p.New, "new", p.Upgrades, p.Appends, p.Sealed, p.Old.typ}}
	for _, s := range sides {
		if s.err != nil {
			report.note(FalseRefusal, "%s does not start: %v", s.name, s.err)
			return report
		}
	}
	if p.Carries {
		report.rollBack(p)
		return report
	}
	if version > lastOldVersion {
		if p.Third != nil && p.Third.err != nil {
			report.note(FalseRefusal, "the third does not start: %v", p.Third.err)
			return report
		}
		if report.deploy(p); report.deployAll(p) {
			report.passAmongThree(p)
		}
		if p.Old.typedReads != nil {
			report.readByClients(p)
		}
	} else {
		report.undeclared = true
		report.exchange(sides)
		report.undeclared, report.declared = false, true
		values.DeclareReadsOld(p.Old.typ)
		values.DeclareReadsOld(p.New.typ)
	}
	report.exchange(sides)
	return report
}

// exchange passes values from each side to itself, to the other, and back.
func (r *Report) exchange(sides [2]side) {
	random := rand.New(rand.NewPCG(r.Seed, 1))
	for i := range 2 * valuesEach {
		first, second := sides[i%2], sides[1-i%2]
		value := reflect.New(first.typ).Elem()
		fill(value, random, []float64{1, 0, 0.3, 0.6, 0.3}[i/2%5])
		if _, ok := r.pass(value, first, first); !ok {
			continue
		}
		if there, ok := r.pass(value, first, second); ok {
			// Two passages can each look sound and still lose something between them, as when a zero is omitted.
			if back, ok := r.pass(there, second, first); ok && !first.converts && !second.converts {
				if loss := lostOnTheWay(value, back, second.typ); loss != "" {
					r.note(SilentLoss, "%s, %s, %s: %s", first.name, second.name, first.name, loss)
				}
			}
		}
	}
}

// deploy judges the table's verdict on the new release.
func (r *Report) deploy(p Pair) {
	misfits, err := values.Compare(p.Old.schema, p.New.schema)
	refused := slices.ContainsFunc(misfits, func(m values.Misfit) bool { return m.Refused })
	switch {
	case err != nil || refused && (p.Upgrades || p.Free && !p.Sealed || p.Appends):
		r.note(FalseRefusal, "the deploy: %v %v", misfits, err)
	case refused:
		r.Verdicts[DeployRefused]++
	}
	r.admitted = len(misfits) == 0 && !p.Upgrades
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
	old := version <= lastOldVersion
	_, binary := value.Interface().(encoding.BinaryMarshaler)
	byMethods := binary && (old || from.sealed)
	saved, err := from.save(value.Interface())
	if old {
		saved, err = from.saveOld(value, version)
	}
	if err != nil {
		return read, r.refuse(!old && !byMethods || canBeSaved(value), "%s: not saved: %v", what, err)
	}

	want, due := value, from.typ == to.typ || to.appends || !byMethods && !from.migrated && promised(value, to.typ)
	if to.converts && from.typ != to.typ {
		want = reflect.New(to.typ).Elem()
		carry(value, want)
		due = !old && !byMethods || canBeSaved(want)
	}
	given, got = nil, nil
	err = to.read(saved)
	read = reflect.ValueOf(got)
	listed := !old || version >= 8 && !from.blind // the value says what its writer converts from
	if listed && from.converts && !to.converts {  // a release from before a conversion waits for all that the new one has saved
		if due = false; err == nil {
			r.note(SilentLoss, "%s: it is read without its conversion's meaning", what)
		}
	}
	for how, replace := range to.replace {
		if failure := replace(saved); failure != nil && due && err == nil {
			r.note(FalseRefusal, "%s: %s: %v", what, how, failure)
		} else if failure == nil && err != nil && !due && !fitsIn(value, to.typ) {
			r.note(SilentLoss, "%s: %s discards what cannot be read", what, how)
		}
	}
	if !old {
		r.passSwept(value, from, to, want, err == nil)
	}
	if err != nil {
		due = due || r.admitted && from.name == "old" && !strings.Contains(err.Error(), "holds a value that its")
		asked := r.undeclared && from.typ != to.typ && !to.converts && strings.Contains(err.Error(), "actor.ReadsOldValues")
		return read, r.refuse(due && !asked, "%s: %v", what, err)
	} else if loss := lost("", want, read); loss != "" {
		r.note(SilentLoss, "%s: %s", what, loss)
		return read, false
	} else if !byMethods && losesEmpty(want, read) {
		r.note(SilentLoss, "%s: an empty list or map is gone", what)
		return read, false
	}
	r.Verdicts[Read]++
	return read, true
}

// passSwept is [Report.pass] across the upgrade. The value must fare just as it did in the new form.
func (r *Report) passSwept(value reflect.Value, from, to side, want reflect.Value, due bool) {
	what := fmt.Sprintf("%s, swept, to %s, %s", from.name, to.name, show(value))
	saved, err := from.saveOld(value, lastOldVersion)
	if err != nil {
		return
	}
	given, got = nil, nil
	if readable := from.read(saved) == nil; !readable { // a form may have been like another, and the old writer refused such a value
		r.refuse(!from.converts, "%s: its own release cannot read it", what)
		return
	}
	// The old form may have made an empty list of a nil, and that is then the value.
	due = due && !hasField(reflect.ValueOf(got), func(is field) bool {
		return is.keptEmpty() && hasField(value, func(was field) bool { return was.id == is.id && was.value.IsNil() })
	})
	before := app.Unstamped(*saved.value())
	if saved, err = from.sweep(saved); err != nil || app.IsOld(*saved.value()) {
		r.note(FalseRefusal, "%s: not rewritten: %v", what, err)
	} else if after := app.Unstamped(*saved.value()); saved.body != nil && !bytes.Equal(before, after) {
		r.note(SilentLoss, "%s: its JSON was %s, and is %s", what, before, after)
	} else if err := to.read(saved); err != nil {
		r.refuse(due, "%s: %v", what, err)
	} else if loss := lost("", want, reflect.ValueOf(got)); loss != "" {
		r.note(SilentLoss, "%s: %s", what, loss)
	} else {
		r.Verdicts[Swept]++
	}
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
	if fault == SilentLoss && r.declared {
		fault = LossOnItsWord
	}
	r.Verdicts[fault]++
	if example := fmt.Sprintf(format, args...); r.Faults[fault] == "" || len(example) < len(r.Faults[fault]) {
		r.Faults[fault] = example
	}
}
