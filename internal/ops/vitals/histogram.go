package vitals

import (
	"maps"
	"math"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// histogram counts durations by the bucket that they fell in. It is a map so that
// nodes whose programs have different buckets still add up.
type histogram map[time.Duration]bucket // by upper bound

type bucket struct {
	From  time.Duration
	Count float64
}

// histogramOf counts what exceeds the last bound with the last bucket.
func histogramOf(p *dto.Histogram) histogram {
	h := histogram{}
	var from time.Duration
	var below uint64
	for i, b := range p.GetBucket() {
		to, upTo := time.Duration(b.GetUpperBound()*float64(time.Second)), b.GetCumulativeCount()
		if i == len(p.Bucket)-1 {
			upTo = p.GetSampleCount()
		}
		h[to] = bucket{from, float64(upTo - below)}
		from, below = to, upTo
	}
	return h
}

// plus adds other, times sign, to h. Like append, it returns the result.
func (h histogram) plus(other histogram, sign float64) histogram {
	if h == nil {
		h = histogram{}
	}
	for to, b := range other {
		if sum := h[to].Count + sign*b.Count; sum > 0 {
			h[to] = bucket{b.From, sum}
		} else {
			delete(h, to)
		}
	}
	return h
}

func (h histogram) spread() api.Spread {
	return api.Spread{P50Ms: h.quantileMs(.5), P99Ms: h.quantileMs(.99)}
}

// quantileMs interpolates within a bucket, as Prometheus does.
func (h histogram) quantileMs(q float64) float64 {
	var rank float64
	for _, b := range h {
		rank += q * b.Count
	}
	for _, to := range slices.Sorted(maps.Keys(h)) {
		b := h[to]
		if rank <= b.Count && b.Count > 0 {
			return round((float64(b.From) + float64(to-b.From)*rank/b.Count) / float64(time.Millisecond))
		}
		rank -= b.Count
	}
	return 0
}

// round keeps a large cluster's picture from being mostly decimals.
func round(x float64) float64 { return math.Round(x*100) / 100 }
