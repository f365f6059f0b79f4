package gate

import (
	"maps"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
)

// Place is where values of one type are kept: an actor type's name, or "service:" and a service's, and then the name of an [app.Place].
type Place string

// PlaceOf is a place of an actor type.
func PlaceOf(actorType, name string) Place { return Place(actorType + "/" + name) }

// RequestsTo is the place of a service's requests.
func RequestsTo(service string) Place { return Place("service:" + service + "/request") }

// stateOf returns the actor type, if the place is a version of its state.
func (p Place) stateOf() (actorType string, ok bool) {
	actorType, name, _ := strings.Cut(string(p), "/")
	return actorType, strings.HasPrefix(name, "state/") && !strings.HasPrefix(actorType, "service:")
}

// isShown reports whether readers get the place's values as JSON.
func (p Place) isShown() bool {
	_, name, _ := strings.Cut(string(p), "/")
	return strings.HasPrefix(name, "state/") || strings.HasPrefix(name, "collection/")
}

// Release is a program's schemas, one for each place at which it reads.
type Release []Entry

// ReleaseOf leaves out the places at which replies are written. They are judged where a sequel
// reads them, since only that can have a conversion. A reply to a client is JSON, and has a [ClientForm].
func ReleaseOf(types app.Registry, services app.Services, build string) (r Release) {
	for _, name := range slices.Sorted(maps.Keys(types)) {
		for _, p := range types[name].Places {
			if strings.HasPrefix(p.Name, "reply/") {
				continue
			}
			e := entryOf(PlaceOf(name, p.Name), p, build)
			if message, is := strings.CutPrefix(p.Name, "message/"); is {
				e.clients = clientFormsOf(types[name], message, build)
			}
			r = append(r, e)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(services)) {
		for _, p := range services[name].Places {
			if p.Name == "request" {
				r = append(r, entryOf(RequestsTo(name), p, build))
			}
		}
	}
	return r
}

func entryOf(place Place, p app.Place, build string) Entry {
	codec := p.Codec.(*values.Codec)
	e := Entry{Place: place, ReadOnly: !p.Written, Build: build, Schema: p.Schema, Leaves: codec.LeafTypes(), codec: codec, judge: p.Judge, fits: p.Fits, readings: p.Readings, hidden: p.Hidden}
	if p.Written {
		e.Unmarked = codec.Unmarked(p.Schema)[:0:0] // it marks all that it writes itself
	}
	return e
}

// withoutLeaves is the release as a cluster records it before [LeavesVersion].
func (r Release) withoutLeaves() Release {
	r = r.WithoutClients()
	for i := range r {
		r[i].Leaves, r[i].Unmarked, r[i].codec = nil, nil, nil
	}
	return r
}

// WithoutClients is the release as a cluster records it before [ClientsVersion].
func (r Release) WithoutClients() Release {
	r = r.withoutReadings()
	for i := range r {
		r[i].clients = nil
	}
	return r
}

// recordedAt is what a cluster of some version keeps of the release.
func (r Release) recordedAt(version uint32) Release {
	switch {
	case version < LeavesVersion:
		return r.withoutLeaves()
	case version < ClientsVersion:
		return r.WithoutClients()
	case version < ReadingsVersion:
		return r.withoutReadings()
	}
	return r
}

// At returns the schema with which the release reads a place, if it has one.
func (r Release) At(p Place) (Entry, bool) {
	if i := slices.IndexFunc(r, func(e Entry) bool { return e.Place == p }); i >= 0 {
		return r[i], true
	}
	return Entry{}, false
}

// state returns the schema in which the release writes the state that a place is a version of.
func (r Release) state(p Place) (Entry, bool) {
	actorType, isState := p.stateOf()
	for _, e := range r {
		if of, ok := e.Place.stateOf(); isState && ok && of == actorType && !e.ReadOnly {
			return e, true
		}
	}
	return Entry{}, false
}
