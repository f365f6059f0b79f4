package chaos

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// A chart stacks three panels over one time axis: latency, rate, and a lane of
// faults for each node. These are its measures, in SVG units.
const (
	plotWidth     = 1000
	latencyHeight = 170
	rateBottom    = latencyHeight + 56
	rateHeight    = 42
	lanesTop      = rateBottom + 12
	laneHeight    = 18
	letterWidth   = 5.4

	fastest, slowest = 300 * time.Microsecond, 30 * time.Second
)

// chart is a run's timeline, laid out for the template to draw.
type chart struct {
	Height, AxisY, LimitY   float64
	Median, Longest, Rate   string // SVG paths
	Levels, Seconds, Labels []mark
	Bars                    []bar
}

type mark struct {
	At   float64
	Text string
}

// bar is one fault on one node's lane.
type bar struct {
	X, Y, Width        float64
	Family, Text, Hint string
}

func drawChart(r *Run) chart {
	length := max(time.Duration(len(r.timeline))*bucketWidth, time.Second)
	for _, f := range r.Faults {
		length = max(length, f.End)
	}
	x := func(t time.Duration) float64 { return math.Round(10*plotWidth*float64(t)/float64(length)) / 10 }

	c := chart{AxisY: float64(lanesTop + r.Nodes*laneHeight), LimitY: latencyY(checker.ResumeWithin)}
	c.Height = c.AxisY + 30
	c.drawSeries(r.timeline, x)
	for level := time.Millisecond; level < slowest; level *= 10 {
		c.Levels = append(c.Levels, mark{latencyY(level), level.String()})
	}
	step := (length/(10*5*time.Second) + 1) * 5 * time.Second
	for t := time.Duration(0); t <= length; t += step {
		c.Seconds = append(c.Seconds, mark{x(t), fmt.Sprintf("%.0fs", t.Seconds())})
	}
	for lane := range r.Nodes {
		node, y := fmt.Sprint("n", lane+1), float64(lanesTop+lane*laneHeight)
		c.Labels = append(c.Labels, mark{y + laneHeight/2 - 1, node})
		for _, f := range r.Faults {
			if slices.Contains(f.Nodes, node) {
				c.Bars = append(c.Bars, drawBar(f, x(f.Start), y, max(x(f.End-f.Start), 2)))
			}
		}
	}
	return c
}

func (c *chart) drawSeries(buckets []bucket, x func(time.Duration) float64) {
	peak := 1
	for _, b := range buckets {
		peak = max(peak, b.acknowledged)
	}
	var median, longest, rate strings.Builder
	pen := 'M' // lifted across the buckets in which nothing was acknowledged
	fmt.Fprintf(&rate, "M0 %d", rateBottom)
	for i, b := range buckets {
		at := x(time.Duration(i)*bucketWidth + bucketWidth/2)
		fmt.Fprintf(&rate, "L%v %.1f", at, rateBottom-rateHeight*math.Sqrt(float64(b.acknowledged)/float64(peak)))
		if b.acknowledged == 0 {
			pen = 'M'
			continue
		}
		fmt.Fprintf(&median, "%c%v %v", pen, at, latencyY(b.median))
		fmt.Fprintf(&longest, "%c%v %v", pen, at, latencyY(b.longest))
		pen = 'L'
	}
	fmt.Fprintf(&rate, "V%dZ", rateBottom)
	c.Median, c.Longest, c.Rate = median.String(), longest.String(), rate.String()
	c.Labels = append(c.Labels, mark{rateBottom - rateHeight/2, "acks"})
}

func drawBar(f checker.Fault, x, y, width float64) bar {
	b := bar{X: x, Y: y, Width: width, Family: family(f.Kind)}
	b.Hint = fmt.Sprintf("%s of %s, %.1fs to %.1fs. %s", f.Kind, strings.Join(f.Nodes, ", "), f.Start.Seconds(), f.End.Seconds(), f.Detail)
	if width > letterWidth*float64(len(f.Kind))+4 {
		b.Text = f.Kind
	}
	return b
}

// family picks a fault's colour.
func family(kind string) string {
	switch kind {
	case "kill", "kill-all", "restart", "terminate", "upgrade", "death":
		return "process"
	case "pause", "pause-all":
		return "pause"
	case "empty-disk", "old-disk", "corrupt-file", "full-disk", "no-witness":
		return "disk"
	}
	return "network"
}

// latencyY is logarithmic, since a fault multiplies latency by thousands.
func latencyY(d time.Duration) float64 {
	share := math.Log(float64(min(max(d, fastest), slowest))/float64(fastest)) / math.Log(float64(slowest/fastest))
	return math.Round(10*latencyHeight*(1-share)) / 10
}
