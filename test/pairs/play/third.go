package play

import (
	"math/rand/v2"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// Third is the release after a pair's new one. It has added, dropped or renamed one field.
type Third struct {
	Release
	// Converts says that it has declared the rename.
	Converts bool
}

// ConvertVia is the function that a third release keeps for the first one's values.
func ConvertVia[First, Second, Third any](first First) (Third, error) {
	second, _ := Convert[First, Second](first)
	return Convert[Second, Third](second)
}

// deployAll takes the releases through the gate in turn, and reports whether a third has been admitted.
func (r *Report) deployAll(p Pair) bool {
	record, admitted := gate.Record{Swept: true}.With(p.Old.entries), []Release{p.Old}
	if err := record.Judge(p.New.entries).Err(""); err != nil {
		return r.refuse(p.Upgrades || p.Free && !p.Sealed || p.Appends, "the gate: %v", err)
	} else if record = record.With(p.New.entries); p.Third == nil {
		return false
	} else if err := record.Judge(p.Third.entries).Err(""); err != nil {
		return r.refuse(true, "the gate, for the third: %v", err)
	}
	record = record.With(p.Third.entries)
	for _, again := range append(admitted, p.Third.Release) {
		if err := record.Judge(again.entries).Err(""); err != nil {
			r.note(FalseRefusal, "a restart of %v: %v", again.typ, err)
		}
	}
	return true
}

// passAmongThree has an admitted third release read what the others have saved, and them what it has.
func (r *Report) passAmongThree(p Pair) {
	random, all := rand.New(rand.NewPCG(p.Seed, 2)), []Release{p.Old, p.New, p.Third.Release}
	converts := []bool{false, p.Upgrades, p.Third.Converts}
	for i := range 4 * valuesEach {
		from, to := []int{0, 1, 2, 2}[i%4], []int{2, 2, 0, 1}[i%4]
		value := reflect.New(all[from].typ).Elem()
		fill(value, random, []float64{0, 0.3, 0.6}[i/4%3])
		saved, err := all[from].save(value.Interface())
		if err != nil {
			continue
		}
		want := value
		for step := from + 1; step <= to && (converts[from+1] || converts[to]); step++ {
			if converts[step] || step == to {
				next := reflect.New(all[step].typ).Elem()
				carry(want, next)
				want = next
			} else if given, got = nil, nil; all[step].read(saved) == nil { // the conversion is given what that release would read
				want = reflect.ValueOf(got)
			}
		}
		given, got = nil, nil
		if err := all[to].read(saved); err != nil {
			r.refuse(from == 1 && (converts[2] || promised(value, all[to].typ)), "release 2 to 3, %s: %v", show(value), err)
		} else if loss := lost("", want, reflect.ValueOf(got)); loss != "" {
			r.note(SilentLoss, "release %d to %d, %s: %s", from+1, to+1, show(value), loss)
		} else if from > to && (converts[2] || converts[to+1]) && !all[from].blind {
			r.note(SilentLoss, "release 3 to %d, %s: it is read without its conversion's meaning", to+1, show(value))
		} else {
			r.Verdicts[Read]++
		}
	}
}
