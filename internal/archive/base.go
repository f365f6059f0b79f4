package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// Base is an exact copy of a shard, as of one entry.
type Base struct {
	Object                      // its Contents
	At     replication.Position `json:"at"`
	Epoch  uint64               `json:"epoch"` // the shard's backup epoch there
	Time   time.Time            `json:"time"`
	// Record is a number such that no earlier record has an entry after At.
	Record uint64 `json:"record"`
}

// Contents is what a base consists of.
type Contents struct {
	Meta  []byte   `json:"meta"`
	Parts []Object `json:"parts"` // of [api.Rows]
}

const basesDir = "bases/"

// A base's write gets the first of these, as a segment of its size does. That doubles with each try that runs out.
const leastPatience, mostPatience = 15 * time.Second, 2 * time.Minute

// BaseWriter stores a base a part at a time.
type BaseWriter struct {
	archive  *Archive
	base     Base
	dir      string
	contents Contents
	part     []byte
	unpacked int
	patience time.Duration // for the next write
}

// NewBase begins one. Its Object is filled in at the end.
func (a *Archive) NewBase(shard ident.Shard, b Base, meta []byte) *BaseWriter {
	dir := fmt.Sprintf("%s%012d-%d-%s/", basesDir, b.Record, shard, randomName())
	return &BaseWriter{archive: a, base: b, dir: dir, contents: Contents{Meta: meta}, patience: leastPatience}
}

// Add takes the next rows.
func (w *BaseWriter) Add(ctx context.Context, rows api.Rows) error {
	w.part, w.unpacked = w.archive.encoder.EncodeAll(rows, w.part), w.unpacked+len(rows)
	if len(w.part) < objectFull && w.unpacked < 4*objectFull {
		return nil
	}
	return w.flush(ctx)
}

func (w *BaseWriter) flush(ctx context.Context) error {
	if w.unpacked == 0 {
		return nil
	}
	part, err := w.put(ctx, fmt.Sprintf("%s%06d", w.dir, len(w.contents.Parts)), w.part)
	w.contents.Parts, w.part, w.unpacked = append(w.contents.Parts, part), nil, 0
	return err
}

// put repeats a write that gets no answer. A shard without a base stops all cuts, so one lost request must not be
// waited for long after the store is back. Each try has the same name and bytes, so one that lands late does no harm.
func (w *BaseWriter) put(ctx context.Context, name string, data []byte) (Object, error) {
	for {
		began := time.Now()
		try, cancel := context.WithTimeout(ctx, w.patience)
		stored, err := w.archive.put(try, name, data)
		ranOut := try.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil { // so that a slow link does not begin each part in vain
			w.patience = min(max(2*time.Since(began), leastPatience), mostPatience)
		}
		if err == nil || !ranOut || w.patience == mostPatience {
			return stored, err
		}
		w.patience = min(2*w.patience, mostPatience)
	}
}

// Finish stores the rest.
func (w *BaseWriter) Finish(ctx context.Context) (_ Base, err error) {
	if err = w.flush(ctx); err == nil {
		w.base.Object, err = w.put(ctx, w.dir+"contents", w.archive.encode(w.contents))
	}
	return w.base, err
}

// Contents reads a base's.
func (a *Archive) Contents(ctx context.Context, b Base) (c Contents, err error) {
	err = a.getDocument(ctx, b.Object, &c)
	return c, err
}

// FindBases fails unless the settings and every part of the bases that a record's cut needs are there.
// It reads none of the parts, and no log.
func (a *Archive) FindBases(ctx context.Context, r *Record) error {
	const atOnce = 32
	if err := r.CheckWhole(); err != nil {
		return err
	} else if _, err := a.Origin(ctx, r); err != nil {
		return err
	}
	finding, ctx := errgroup.WithContext(ctx)
	finding.SetLimit(atOnce)
	for _, g := range r.Generations {
		finding.Go(func() error { return a.findBase(ctx, g.Source.Base) })
	}
	return finding.Wait()
}

func (a *Archive) findBase(ctx context.Context, b Base) error {
	contents, err := a.Contents(ctx, b)
	if err != nil {
		return err
	}
	names, err := a.list(ctx, path.Dir(b.Name)+"/")
	for _, part := range contents.Parts {
		if _, found := slices.BinarySearch(names, path.Base(part.Name)); err == nil && !found {
			return Damaged("%s is missing", part.Name)
		}
	}
	return err
}

// Rows visits those of a base's part.
func (a *Archive) Rows(ctx context.Context, part Object, visit func(api.Row)) error {
	data, err := a.get(ctx, part)
	if err != nil {
		return err
	}
	rows, err := a.decoder.DecodeAll(data, nil)
	for rest := api.Rows(rows); err == nil && len(rest) > 0; {
		row, after, ok := rest.Next()
		if !ok {
			return Damaged("%s has a malformed row", part.Name)
		}
		visit(row)
		rest = after
	}
	if err != nil {
		return Damaged("%s: %v", part.Name, err)
	}
	return nil
}
