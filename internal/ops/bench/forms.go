package bench

import (
	"fmt"
	"strings"
	"time"
)

// Form is a benchmark of a fresh cluster in two phases: Zipf keys at a fixed rate,
// and then uniform keys to saturation.
type Form struct {
	Name            string
	Open, Saturated Workload
	// Retention is what the cluster must be founded with; the default if zero.
	Retention time.Duration
}

// Standard names the form that versions are compared by. It must stay as it is.
const Standard = "standard"

// forms lists the standard one, and others that are each harsher in one way.
func forms() []Form {
	form := func(name string, rate int, shape func(*Workload)) Form {
		w := Default()
		shape(&w)
		f := Form{Name: name, Open: w, Saturated: w}
		f.Open.Rate, f.Saturated.Distribution = rate, Uniform
		return f
	}

	// Nobody can wait for a week, so the week is made short: each of its seven eras lasts
	// ten seconds, and the warm-up outlasts them all. The ids that a real week would leave
	// with the busiest shipments come first, as payments.
	week := form("week", 20_000, func(w *Workload) { w.RandomIDs = true })
	week.Retention = 70 * time.Second
	week.Open.PastEvents, week.Open.Warmup, week.Open.Duration = 2_000_000, 85*time.Second, 20*time.Second

	return []Form{
		form(Standard, 20_000, func(*Workload) {}),
		form("uneven", 20_000, func(w *Workload) { w.MaxNoteBytes = 8000 }),
		form("state-2k", 20_000, func(w *Workload) { w.StateBytes = 2000 }),
		form("state-64k", 1000, func(w *Workload) { w.StateBytes, w.Keys, w.Window = 64_000, 2000, 1024 }),
		form("reads", 20_000, func(w *Workload) { w.Mix.Read = 50 }),
		week,
	}
}

// FormNames lists the forms, for a person to read.
func FormNames() string {
	var names []string
	for _, f := range forms() {
		names = append(names, f.Name)
	}
	return strings.Join(names, ", ")
}

// FormNamed finds a form.
func FormNamed(name string) (Form, error) {
	for _, f := range forms() {
		if f.Name == name {
			return f, nil
		}
	}
	return Form{}, fmt.Errorf("there is no form %q; there are %s", name, FormNames())
}
