package play

import (
	"math/rand/v2"
	"reflect"
)

// rollBack has the new release save a state, and the old one replace it twice with others of its own.
// The new one must then find the old one's last, and its own fields as it left them.
func (r *Report) rollBack(p Pair) {
	random := rand.New(rand.NewPCG(r.Seed, 1))
	for i := range 2 * valuesEach {
		zeros := []float64{1, 0, 0.3, 0.6, 0.3}[i%5]
		want, older := reflect.New(p.New.typ).Elem(), reflect.New(p.Old.typ).Elem()
		fill(want, random, zeros)
		saved, err := p.New.save(want.Interface())
		for turn := 0; turn < 2 && err == nil; turn++ {
			older.SetZero()
			fill(older, random, zeros)
			saved, err = p.Old.change(saved, older.Interface())
		}
		if err == nil {
			given = nil
			err = p.New.read(saved)
		}
		if err != nil {
			r.note(FalseRefusal, "%s: %v", show(want), err)
			continue
		}
		for _, f := range fieldsOf(want) {
			if replaced, ok := fieldsOf(older).find(f.id); ok {
				f.value.SetZero()
				carry(replaced.value, f.value)
			}
		}
		if loss := lost("", want, reflect.ValueOf(got)); loss != "" {
			r.note(SilentLoss, "%s: %s", show(want), loss)
		} else {
			r.Verdicts[Read]++
		}
	}
}
