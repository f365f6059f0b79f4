package drill

import (
	"bytes"
	"fmt"
	"math"
)

// plot draws the timeline as SVG: time across, and waits up a logarithmic scale.
func (o *Outcome) plot() []byte {
	const width, height, left, right, top, bottom = 720, 270, 56, 708, 50, 240
	const decades = 5.6 // from 1 ms to some minutes
	var svg bytes.Buffer
	draw := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }
	draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12" fill="#333">`, width, height)
	draw(`<rect width="100%%" height="100%%" fill="#fff"/>`)
	draw(`<text x="%d" y="18" font-weight="bold">%s, on %d nodes: waits by the second in which a send was due</text>`, left, o.Scenario, o.Nodes)
	if len(o.Timeline) < 2 {
		return append(svg.Bytes(), "</svg>\n"...)
	}

	first, last := o.Timeline[0].Second, o.Timeline[len(o.Timeline)-1].Second
	x := func(second float64) float64 { return left + (right-left)*(second-float64(first))/float64(last-first) }
	y := func(ms float64) float64 { return bottom - (bottom-top)*min(math.Log10(max(ms, 1))/decades, 1) }
	draw(`<rect x="%.0f" y="%d" width="%.0f" height="%d" fill="#f3ece0"/>`, x(0), top, x(o.HoldS)-x(0), bottom-top)
	for i, label := range []string{"1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s"} {
		at := y(math.Pow10(i))
		draw(`<path d="M%d %.0fH%d" stroke="#ddd"/><text x="%d" y="%.0f" text-anchor="end">%s</text>`, left, at, right, left-6, at+4, label)
	}
	step := 5 * (1 + (last-first)/50)
	for second := first / step * step; second <= last; second += step {
		draw(`<text x="%.0f" y="%d" text-anchor="middle">%d s</text>`, x(float64(second)), bottom+18, second)
	}

	for i, series := range []struct {
		name, colour string
		of           func(Second) float64
	}{
		{"bystanders, p99", "#1f6fb2", func(s Second) float64 { return s.BystandersP99 }},
		{"displaced, longest", "#c8401e", func(s Second) float64 { return s.DisplacedWorst }},
		{"stranded, longest", "#777", func(s Second) float64 { return s.StrandedWorst }},
	} {
		var points bytes.Buffer
		for _, s := range o.Timeline {
			if wait := series.of(s); wait > 0 {
				fmt.Fprintf(&points, "%.0f,%.0f ", x(float64(s.Second)), y(wait))
			}
		}
		if points.Len() > 0 {
			draw(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`, points.Bytes(), series.colour)
			draw(`<text x="%d" y="38" fill="%s">%s</text>`, left+140*i, series.colour, series.name)
		}
	}
	if o.HoldS > 0 {
		draw(`<text x="%d" y="38" text-anchor="end">shaded: the fault, on %d</text>`, right, o.Victims)
	}
	return append(svg.Bytes(), "</svg>\n"...)
}
