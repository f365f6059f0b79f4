package api

import (
	"maps"
	"slices"
)

const (
	// ServiceHoldsVersion is the cluster version that brought [ServiceHolds], and rates for the whole cluster.
	ServiceHoldsVersion = 13
	// MaxServiceHolds is how many services may be held at once.
	MaxServiceHolds = 64
	// keptServiceHolds is how many of one service's holds are remembered, for the deadlines of its calls.
	keptServiceHolds = 16
)

// ServiceHolds has, for each service that an operator has held, the dates at which its holds began and ended, in turn.
// So their count is odd while it is held. A ServiceHolds is never changed in place.
type ServiceHolds map[string][]int64

// ServiceHold is the body of POST /v1/calls/hold.
// With SinceMs it is that of POST /v1/calls/release, which can thus never release a later hold.
type ServiceHold struct {
	Service string `json:"service"`
	SinceMs int64  `json:"since_ms,omitempty"`
}

// HeldService answers POST /v1/calls/hold.
type HeldService struct {
	ServiceHold
	// Unreached names the members that were not told. They begin no attempt until they have been.
	Unreached []string `json:"unreached,omitempty"`
}

// Since is the date from which a service has been held, or 0 if it is not.
func (h ServiceHolds) Since(service string) int64 {
	dates := h[service]
	if len(dates)%2 == 0 {
		return 0
	}
	return dates[len(dates)-1]
}

// InForce lists the services that are held, by name.
func (h ServiceHolds) InForce() (holds []ServiceHold) {
	for _, service := range slices.Sorted(maps.Keys(h)) {
		if since := h.Since(service); since != 0 {
			holds = append(holds, ServiceHold{service, since})
		}
	}
	return holds
}

// Toggled returns the holds once a service has been held at that date or, if it was held, released.
// Dates only rise. If too many services have any, the one that was released first is forgotten.
func (h ServiceHolds) Toggled(service string, nowMs int64) ServiceHolds {
	next, dates := ServiceHolds{}, h[service]
	maps.Copy(next, h)
	if len(dates) > 0 {
		nowMs = max(nowMs, dates[len(dates)-1]+1)
	}
	if len(dates) >= 2*keptServiceHolds {
		dates = dates[2:]
	}
	next[service] = append(slices.Clip(dates), nowMs)
	if len(next) > MaxServiceHolds {
		delete(next, h.firstReleased())
	}
	return next
}

func (h ServiceHolds) firstReleased() (first string) {
	for _, service := range slices.Sorted(maps.Keys(h)) {
		if h.Since(service) == 0 && (first == "" || slices.Max(h[service]) < slices.Max(h[first])) {
			first = service
		}
	}
	return first
}
