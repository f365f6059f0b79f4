package gate

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/values"
)

// Cluster is where the record is kept.
type Cluster interface {
	// Copy returns this node's copy of the record, and whether the sweep is known to have ended. There is none before it has joined.
	Copy() (record string, swept, ok bool)
	// Version is the cluster version of that copy.
	Version() uint32
	// Changed is closed at the next change of the copy. Take it before looking at that.
	Changed() <-chan struct{}
	// Swap replaces the record if it is still old, and otherwise fails with [api.CodeConflict]. Either way the copy is then current.
	Swap(ctx context.Context, old, next string) error
}

const (
	retryEvery = 100 * time.Millisecond
	// confirmWithin is how long a node whose own copy refuses it waits to hear that from the directory. The copy may lack a forget.
	confirmWithin = 10 * time.Second
)

// Gate registers one node's release, and says when the node may host.
//
// A release is judged against one state of the record, and added by a swap that fails if the record has changed
// since. So of two that register at once, the second is judged against the first. Once open, the gate stays
// open. The node then writes its schemas, so it puts them back if they go missing, as after a forced recovery.
type Gate struct {
	release Release
	cluster Cluster
	log     *slog.Logger

	open     atomic.Bool
	parsed   atomic.Pointer[parsedRecord]
	refusals chan error // of the record of a cluster that the node was about to join
}

// parsedRecord saves parsing and searching a record at each change of the table.
type parsedRecord struct {
	Record
	text                      string
	err                       error
	knows, complete, suspects bool // of the gate's release
}

// New makes a gate, which does nothing until it is run.
func New(release Release, cluster Cluster, log *slog.Logger) *Gate {
	return &Gate{release: release, cluster: cluster, log: log, refusals: make(chan error, 1)}
}

// Founding is the record that a new cluster begins with.
func (r Release) Founding(version uint32) string {
	r = r.recordedAt(version)
	if len(Record{}.With(r).String()) > api.MaxSchemasBytes {
		r = r.withoutLeaves()
	}
	return Record{Swept: true}.With(r).String()
}

func (g *Gate) parse(text string) *parsedRecord {
	p := g.parsed.Load()
	if p == nil || p.text != text {
		p = &parsedRecord{text: text}
		if p.Record, p.err = Parse(text); p.err == nil {
			p.knows, p.complete, p.suspects = p.Knows(g.release), len(p.Missing(g.release)) == 0, p.Suspects(g.release)
		}
		g.parsed.Store(p)
	}
	return p
}

// Open reports whether the node may host. It asks nobody, so a recorded release starts although the directory is down.
func (g *Gate) Open() bool {
	if !g.open.Load() {
		if text, _, ok := g.cluster.Copy(); ok && g.parse(text).knows {
			g.open.Store(true)
		}
	}
	return g.open.Load()
}

// MayJoin keeps a new node with a bad release from taking a seat, which it would leave dead. A refusal also ends Run.
func (g *Gate) MayJoin(record string, swept bool) error {
	err := g.judge(g.parse(record), swept)
	if err != nil {
		select {
		case g.refusals <- err:
		default:
		}
		return api.Errorf(api.CodeConflict, "its release is refused")
	}
	return nil
}

func (g *Gate) judge(p *parsedRecord, swept bool) error {
	if p.err != nil {
		return p.err
	}
	r := p.Record
	r.Swept = r.Swept || swept
	if err := r.Judge(g.release).Err("keelhaul schema forget"); err != nil {
		return err
	} else if size := len(r.With(g.release).String()); size > api.MaxSchemasBytes && !p.knows {
		return fmt.Errorf("with this release the record of schemas would take %d bytes, over the limit of %d: retire old ones with `keelhaul schema forget`", size, api.MaxSchemasBytes)
	}
	return nil
}

// Run keeps the release in the record, and returns nil once ctx has ended. An error means that the node must exit.
func (g *Gate) Run(ctx context.Context) error {
	var refusedSince time.Time
	for warned := false; ctx.Err() == nil; {
		changed := g.cluster.Changed()
		var retry <-chan time.Time
		if text, swept, ok := g.cluster.Copy(); ok {
			p := g.parse(text)
			refusal, err := g.register(ctx, p, swept)
			if refusal == nil {
				refusedSince = time.Time{}
			} else if refusedSince.IsZero() {
				refusedSince = time.Now()
			}
			if refusal != nil && (err == nil || time.Since(refusedSince) >= confirmWithin) {
				return refusal
			} else if err != nil {
				retry = time.After(retryEvery)
			}
			if !warned && g.Open() {
				warned = true
				for _, w := range p.Judge(g.release).Warnings {
					g.log.Warn("this release may be unable to read some stored values, which then wait; `keelhaul status` counts them", "problem", w.String())
				}
			}
		}
		select {
		case err := <-g.refusals:
			return err
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
	return nil
}

// register makes one attempt. A refusal without an error is by the current record.
func (g *Gate) register(ctx context.Context, p *parsedRecord, swept bool) (refusal, err error) {
	if !g.Open() {
		if refusal = g.judge(p, swept); refusal != nil {
			err = g.cluster.Swap(ctx, p.text, p.text)
			if _, sweptNow, _ := g.cluster.Copy(); err == nil && sweptNow != swept {
				return nil, nil // and the change of the copy brings the next attempt
			}
			return refusal, err
		}
	} else if p.err != nil || p.complete && (p.Swept || !swept) {
		return nil, nil
	}
	r := p.Record
	r.Swept = r.Swept || swept
	version := g.cluster.Version()
	if len(r.Clients) > 0 { // a restore has taken them from a file, and so they judge already
		version = max(version, ClientsVersion)
	}
	next := r.With(g.release.recordedAt(version))
	if p.knows && len(next.String()) > api.MaxSchemasBytes {
		next = r.With(g.release.withoutLeaves())
	}
	if next.String() == p.text {
		return nil, nil // until the version rises, or a schema is retired
	}
	return nil, g.cluster.Swap(ctx, p.text, next.String())
}

// Record returns the cluster's record, as the directory's leader has it. Its errors are [*api.Error].
func (g *Gate) Record(ctx context.Context) (Record, error) {
	r, err := g.change(ctx, nil)
	for _, e := range g.release {
		if !e.ReadOnly {
			r.Running = append(r.Running, e.Name())
		}
	}
	return r, err
}

// Forget retires a schema by its [Entry.Name], unless the census finds a value that has it. That may be nil. Its errors are [*api.Error].
func (g *Gate) Forget(ctx context.Context, name string, census Census) (Record, error) {
	if _, own := (Record{}).With(g.release).BuildOf(name); own {
		return Record{}, api.Errorf(api.CodeConflict, "%s is what this node's program writes; deploy a release that has another schema there first", name)
	}
	return g.change(ctx, func(r Record) (Record, error) {
		if census != nil {
			if err := r.stillStored(ctx, name, census); err != nil {
				return r, err
			}
		}
		return r.Without(name)
	})
}

// change swaps until it meets no conflict. An edit's refusal counts only if it was of the current record.
func (g *Gate) change(ctx context.Context, edit func(Record) (Record, error)) (Record, error) {
	for {
		text, swept, _ := g.cluster.Copy()
		p := g.parse(text)
		if p.err != nil {
			return Record{}, api.Errorf(api.CodeConflict, "%v", p.err)
		}
		r, next, refusal := p.Record, text, error(nil)
		if edit != nil {
			if r, refusal = edit(r); refusal == nil {
				next = r.String()
			}
		}
		r.Format, r.Swept = recordFormat, r.Swept || swept
		if err := g.cluster.Swap(ctx, text, next); err == nil {
			return r, refusal
		} else if now, _, _ := g.cluster.Copy(); !api.HasCode(err, api.CodeConflict) || now == text {
			return Record{}, err
		}
	}
}

// copy is this node's copy of the record, which is empty if there is none that it can read.
func (g *Gate) copy() *parsedRecord {
	text, _, _ := g.cluster.Copy()
	return g.parse(text)
}

// Suspects is [Record.Suspects] for this node.
func (g *Gate) Suspects() bool { return g.copy().suspects }

// HasReplies reports whether the record has the forms of this release's replies.
func (g *Gate) HasReplies() bool {
	return !slices.ContainsFunc(g.copy().lackedForms(g.release), func(f ClientForm) bool { return f.isReply })
}

// DisputesReplies reports whether the record has a form in which what they omit means something else.
func (g *Gate) DisputesReplies() bool { return g.copy().disputesReplies(g.release) }

// Survey is [Record.Survey] for this node. It does not pass the guard, so it runs none of the program's methods, and passes every word.
func (g *Gate) Survey(ctx context.Context, census Census) (Survey, error) {
	return g.copy().survey(ctx, g.release, census, false)
}

// SameDigests reports whether a message's digest under the recorded schema with a [values.ShortID] is the same as under this release's.
func (g *Gate) SameDigests(actorType, message string, schema uint32) bool {
	own, ok := g.release.At(PlaceOf(actorType, "message/"+message))
	return ok && slices.ContainsFunc(g.copy().at(own.Place), func(e Entry) bool {
		return values.ShortID(e.Schema) == schema && values.SameDigests(e.Schema, own.Schema)
	})
}
