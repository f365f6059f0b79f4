package journal

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// userData is what a kind of row can hold of an actor's data, and what becomes of that.
type userData struct {
	holds   string // or "" if the rows have only addresses, counts, hashes and the program's own names
	erasure erasureEffect
	// mixed rows are not in the order of actors, so a purge takes the whole slice's.
	mixed bool
	// bodies says that a message's body or its reason lies in the rows until its turn, or for the retention.
	// A type's shorter retention has them purged with each era.
	bodies bool
}

// erasureEffect is what an erasure does to an actor's rows of some kind.
type erasureEffect uint8

const (
	erasureKeeps   erasureEffect = iota
	erasurePurges                // the files lose the rows that its turn, or an earlier one, has replaced or deleted
	erasureRedacts               // its second stage rewrites the rows, and then has them purged
)

// userDataIn has every kind, and each [ring] under its first. Erasure and retention take their spans from here.
var userDataIn = map[kind]userData{
	kindHead:    {holds: "the state", erasure: erasurePurges},
	kindItem:    {holds: "collections", erasure: erasurePurges},
	kindIndex:   {holds: "values from the state", erasure: erasurePurges, mixed: true},
	kindTimer:   {holds: "timers, sequels, and the requests and results of calls", erasure: erasurePurges, bodies: true},
	kindSent:    {holds: "large requests and sequels", erasure: erasurePurges, bodies: true},
	kindDue:     {holds: "names of timers", erasure: erasurePurges, mixed: true},
	kindParked:  {holds: "bodies, and how their handlers failed", erasure: erasurePurges, bodies: true},
	kindRefused: {holds: "reasons, which the second stage deletes", erasure: erasurePurges, mixed: true, bodies: true},
	kindOutbox:  {holds: "mail, until it is delivered", erasure: erasurePurges, mixed: true},

	// A shorter retention redacts and purges just the rows that are due: see type_retention.go.
	kindHistory:          {holds: "bodies, reasons and results", erasure: erasureRedacts},
	kindReceipt:          {holds: "replies and reasons", erasure: erasureRedacts},
	kindInheritedReceipt: {holds: "replies and reasons", erasure: erasureRedacts},
	kindRecentReceipt:    {holds: "replies and reasons", erasure: erasureRedacts},

	kindReceived: {}, kindErasure: {}, kindCallDue: {}, kindSchema: {}, kindForgotten: {}, kindSweep: {},
}

// listedAs is the kind under which [userDataIn] has this one.
func (k kind) listedAs() kind {
	for _, r := range []ring{historyRing, inheritedRing, receiptRing} {
		if r.has(k) {
			return r.first
		}
	}
	return k
}

func kindsWhere(f func(userData) bool) []kind {
	return slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return !f(userDataIn[k.listedAs()]) })
}

var (
	redactedKinds = kindsWhere(func(d userData) bool { return d.erasure == erasureRedacts })
	purgedKinds   = kindsWhere(func(d userData) bool { return d.erasure != erasureKeeps })
	bodyKinds     = kindsWhere(func(d userData) bool { return d.bodies })
)

// purgedSpans are where files may still have what an erasure has taken out of the rows.
func (o owner) purgedSpans() (spans []disk.Span) {
	for _, k := range purgedKinds {
		if userDataIn[k.listedAs()].mixed {
			spans = append(spans, sliceSpan(k, o.slice))
		} else {
			spans = append(spans, o.all(k))
		}
	}
	return spans
}
