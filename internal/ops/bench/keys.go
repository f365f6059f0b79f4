package bench

import (
	"math"
	"math/rand/v2"
	"slices"
)

const zipfExponent = 0.99

// picker draws one part's shipments. Ranks are dealt to the parts in turn, and a
// part carries as much of the rate as its ranks weigh, so that the parts add up
// to one distribution whatever their number.
type picker struct {
	keys       int
	share      float64   // of all events
	cumulative []float64 // nil if uniform
}

func newPicker(w Workload, part int) picker {
	p := picker{keys: (w.Keys - part + w.Parts) / w.Parts}
	if w.Distribution != Zipf {
		p.share = float64(p.keys) / float64(w.Keys)
		return p
	}
	limit := 1.0
	if w.MaxKeyRate > 0 {
		limit = float64(w.MaxKeyRate) / float64(w.Rate)
	}
	scale := zipfScale(w.Keys, limit)
	p.cumulative = make([]float64, p.keys)
	for i := range p.cumulative {
		p.share += min(limit, scale*zipfWeight(i*w.Parts+part))
		p.cumulative[i] = p.share
	}
	return p
}

func zipfWeight(rank int) float64 { return math.Pow(float64(rank), -zipfExponent) }

// zipfScale finds the factor that makes the weights add up to 1 when each is cut
// off at limit. What the busiest keys lose goes to the others in proportion.
func zipfScale(keys int, limit float64) float64 {
	var weight float64
	for rank := keys; rank >= 1; rank-- {
		weight += zipfWeight(rank)
	}
	left := 1.0
	for rank := 1; rank < keys && zipfWeight(rank)*left/weight > limit; rank++ {
		left -= limit
		weight -= zipfWeight(rank)
	}
	return left / weight
}

// pick returns an index among the part's keys; 0 is the busiest.
func (p picker) pick(random *rand.Rand) int {
	if p.cumulative == nil {
		return random.IntN(p.keys)
	}
	i, _ := slices.BinarySearch(p.cumulative, random.Float64()*p.share)
	return i
}
