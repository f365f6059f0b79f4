package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"
)

type second struct {
	Second  float64
	Latency struct {
		Count float64
		P99   float64 `json:"p99_ms"`
	}
}

// readTimeline returns the seconds of the measured time. Those after it have only stragglers, and would look like an outage.
func readTimeline(r io.Reader) ([]second, error) {
	var result struct {
		Workload struct {
			Duration time.Duration `json:"duration_ns"`
		}
		Timeline []second
	}
	if err := json.NewDecoder(r).Decode(&result); err != nil {
		return nil, err
	}
	seconds := slices.DeleteFunc(result.Timeline, func(s second) bool { return s.Second >= result.Workload.Duration.Seconds() })
	if len(seconds) == 0 {
		return nil, errors.New("the result has no timeline")
	}
	return seconds, nil
}

func drawZone(seconds []second, lost, back float64, title string) {
	const (
		left, right           = 62, width - 62
		p99Base, p99Height    = 210, 145
		rateBase, rateHeight  = 330, 80
		goalMs, labelBaseline = 25, 4
	)
	length, decades, peak := seconds[len(seconds)-1].Second+1, 2.0, 1.0
	for _, s := range seconds {
		decades, peak = max(decades, math.Log10(s.Latency.P99)), max(peak, s.Latency.Count/1000)
	}
	x := func(second float64) float64 { return left + (right-left)*second/length }
	p99Y := func(ms float64) float64 { return p99Base - p99Height*math.Log10(max(1, ms))/decades }
	rateY := func(thousands float64) float64 { return rateBase - rateHeight*thousands/peak }
	tick := func(value, y float64) {
		horizontal("grid", left, right, y)
		text("faint end", left-8, y+labelBaseline, fmt.Sprint(value))
	}

	begin(rateBase+32, title)
	rect("shade", x(lost), 38, x(back)-x(lost), rateBase-38)
	text("faint middle", x((lost+back)/2), 54, "One zone down")
	for at := 0.0; at <= length; at += step(length / 8) {
		text("faint middle", x(at), rateBase+20, fmt.Sprint(at, " s"))
	}

	text("bold", 12, 54, "p99, ms")
	for decade := range int(decades) + 1 {
		tick(math.Pow10(decade), p99Y(math.Pow10(decade)))
	}
	answered := slices.DeleteFunc(slices.Clone(seconds), func(s second) bool { return s.Latency.Count == 0 })
	curve(len(answered), func(i int) (float64, float64) { return x(answered[i].Second), p99Y(answered[i].Latency.P99) })
	horizontal("limit", left, right, p99Y(goalMs))
	text("goal", right+6, p99Y(goalMs)+labelBaseline, fmt.Sprint(goalMs, " ms"))

	text("bold", 12, rateBase-rateHeight-11, "Thousands of events a second")
	for rate := 0.0; rate <= peak; rate += step(peak / 4) {
		tick(rate, rateY(rate))
	}
	curve(len(seconds), func(i int) (float64, float64) { return x(seconds[i].Second), rateY(seconds[i].Latency.Count / 1000) })
	end()
}

// step rounds the distance between an axis's ticks up to one of 1, 2, 5, 10, 20 and so on.
func step(least float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, digit := range []float64{1, 2, 5} {
			if digit*power >= least {
				return digit * power
			}
		}
	}
}
