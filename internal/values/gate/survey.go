package gate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/values"
)

// Census counts the stored values that have some schemas, with samples, and lists all the schemas that it knows.
type Census func(ctx context.Context, refs [][]byte) (api.Values, error)

// count is a census of the schemas that are wanted. It reads no value if there is none.
func (census Census) count(ctx context.Context, wanted func(schema []byte) bool) (api.Values, error) {
	listed, err := census(ctx, [][]byte{make([]byte, api.SchemaRefBytes)}) // no schema has that reference
	var refs [][]byte
	for _, s := range listed.Schemas {
		if wanted(s.Schema) {
			refs = append(refs, s.Ref)
		}
	}
	all := api.Values{Schemas: listed.Schemas, Exact: true}
	for some := range slices.Chunk(refs, api.MaxCensusSchemas) {
		if err != nil {
			break
		}
		var part api.Values
		part, err = census(ctx, some)
		all.Add(part)
	}
	return all, err
}

func schemaOf(in api.Values, count api.ValueCount) []byte {
	if i := slices.IndexFunc(in.Schemas, func(s api.StoredSchema) bool { return slices.Equal(s.Ref, count.Ref) }); i >= 0 {
		return in.Schemas[i].Schema
	}
	return nil
}

func placeOf(c api.ValueCount) Place {
	if c.Place == "request" {
		return RequestsTo(c.Holder)
	}
	return PlaceOf(c.Holder, c.Place)
}

// Survey is what a release would make of the values that are stored. The record says only what may be.
// Most misfits depend on the value, as a lost field's on its being zero, so this reads a sample of them.
type Survey struct {
	Unreadable []api.Unreadable `json:"unreadable"`
	// Unserved is the values of types, messages and collections that are recorded, and that the release does not have.
	Unserved []api.Unreadable `json:"unserved"`
	// Complete says that every value that may not fit was looked at.
	Complete bool `json:"complete"`
}

// Suspects reports whether any recorded schema has values that the release may be unable to read.
func (r Record) Suspects(release Release) bool {
	return slices.ContainsFunc(r.Schemas, func(e Entry) bool {
		own, misfits := release.obstacles(e)
		return !e.ReadOnly && own != nil && len(misfits) > 0
	})
}

// Survey reads values with the release's own types, and so runs their unmarshalers. It also reads those whose
// schemas fit but have words, since only its unmarshaler can say whether an enum knows a name.
func (r Record) Survey(ctx context.Context, release Release, census Census) (Survey, error) {
	return r.survey(ctx, release, census, true)
}

func (r Record) survey(ctx context.Context, release Release, census Census, methods bool) (Survey, error) {
	doubts := func(written Entry) (*Entry, []values.Misfit) {
		own, misfits := release.obstacles(written)
		if methods && own != nil && (values.HasWords(written.Schema) || values.HasWords(own.Schema)) {
			misfits = append(misfits, values.Misfit{Why: "may hold a text that this release does not read"})
		}
		return own, misfits
	}
	suspect := map[[16]byte]bool{} // one that is not here may have been forgotten
	for _, e := range release {
		for _, id := range values.IDs(e.Schema) {
			suspect[id] = false
		}
	}
	for _, e := range r.Schemas {
		if _, misfits := doubts(e); !e.ReadOnly {
			suspect[values.ID(e.Schema)] = suspect[values.ID(e.Schema)] || len(misfits) > 0
		}
	}
	found, err := census.count(ctx, func(schema []byte) bool {
		is, known := suspect[values.ID(schema)]
		return is || !known
	})
	s := Survey{Complete: found.Exact}
	for _, c := range found.Counts {
		place := placeOf(c)
		own, misfits := doubts(Entry{Place: place, Schema: schemaOf(found, c)})
		if len(misfits) == 0 || len(c.Samples) == 0 {
			continue
		}
		u := api.Unreadable{Place: string(place), Count: c.Count, Exact: found.Exact, Actor: c.Samples[0].Actor, Why: misfits[0].Error()}
		switch {
		case own == nil && len(r.at(place)) > 0:
			s.Unserved = append(s.Unserved, u)
		case own == nil:
		case own.Place != place: // of a later version
			s.Unreadable = append(s.Unreadable, u)
		default:
			u.Exact = found.Exact && int64(len(c.Samples)) == c.Count
			read := own.fits
			if methods {
				read = own.read
			}
			if s.Complete = s.Complete && u.Exact; try(read, c.Samples, &u) {
				s.Unreadable = append(s.Unreadable, u)
			}
		}
	}
	s.Unreadable, s.Unserved = api.SumUnreadable(s.Unreadable), api.SumUnreadable(s.Unserved)
	return s, err
}

// try reads the samples, cuts a count down to the share that has failed, and reports whether any has.
func try(read func(value []byte) error, samples []api.Sample, u *api.Unreadable) bool {
	failed := int64(0)
	for _, sample := range samples {
		if err := read(sample.Value); err != nil {
			if failed++; failed == 1 {
				if misfit, ok := errors.AsType[values.Misfit](err); ok {
					err = misfit
				}
				u.Actor, u.Why = sample.Actor, limits.Cut(err.Error(), 1<<10)
			}
		}
	}
	u.Count = max(u.Count*failed/int64(len(samples)), failed)
	return failed > 0
}

func (e Entry) read(value []byte) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("reading it panics with a %T", p)
		}
	}()
	return e.judge(value)
}

// stillStored fails if a census finds a value of the schema with that [Entry.Name], or one that carries a field of it.
func (r Record) stillStored(ctx context.Context, name string, census Census) error {
	i := slices.IndexFunc(r.Schemas, func(e Entry) bool { return e.Name() == name })
	if i < 0 {
		return nil
	}
	id := values.ID(r.Schemas[i].Schema)
	// A release that carries a field writes a schema that no record has. Only this one may be left to speak for that field.
	onlyHere := slices.DeleteFunc(values.Marked(r.Schemas[i].Schema), func(field string) bool {
		return slices.ContainsFunc(r.at(r.Schemas[i].Place), func(e Entry) bool {
			return !e.ReadOnly && e.Name() != name && slices.Contains(values.Marked(e.Schema), field)
		})
	})
	found, err := census.count(ctx, func(schema []byte) bool {
		return values.ID(schema) == id ||
			slices.ContainsFunc(values.Marked(schema), func(field string) bool { return slices.Contains(onlyHere, field) })
	})
	if err != nil {
		return err
	}
	for _, c := range found.Counts {
		if placeOf(c) == r.Schemas[i].Place && len(c.Samples) > 0 {
			return api.Errorf(api.CodeConflict, "stored values still have %s: about %d, as in %q. A release that cannot read them would be admitted, "+
				"and they would wait; if that is meant, add --force", name, c.Count, c.Samples[0].Actor)
		}
	}
	return nil
}
