package app

import "time"

// Keeping is how long a type's data is kept, where that is less than usual. Zero is as usual.
type Keeping struct {
	Bodies      time.Duration // in the history
	IDsAfterEnd time.Duration
}

// Keeping lists the types that have one.
func (r Registry) Keeping() map[string]Keeping {
	all := map[string]Keeping{}
	for name, t := range r {
		if t.Keeping != (Keeping{}) {
			all[name] = t.Keeping
		}
	}
	return all
}
