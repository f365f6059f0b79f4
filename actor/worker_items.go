package actor

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/worker/shape"
)

// change puts or deletes an item.
func (k *workerType) change(e *effects, c *effect) error {
	held := k.items[c.Name]
	if held == nil {
		return k.errNotHeld(c.Name)
	} else if c.Do == "delete" {
		e.writeItem(c.Name, c.Key, nil)
		return nil
	}
	value, err := held.shape.Decode(c.Body, shape.Worker)
	if err != nil {
		return fmt.Errorf("a value does not fit the collection %q: %v", c.Name, err)
	}
	e.putItem(c.Name, c.Key, value)
	return nil
}

func (k *workerType) errNotHeld(collection string) error {
	return fmt.Errorf("the actor type %q has no collection %.70q", k.name, collection)
}

// itemReader answers a step's queries of its collections. Each brings the changes that the step has made since the
// last, so a worker needs no logic to see its own. They serve only that: the step's answer lists them all again.
type itemReader struct {
	of      *workerType
	handler *workerHandler
	below   app.Rows
	effects
}

type itemQuery struct {
	Do    string `json:"do"`
	Name  string `json:"name"`
	Key   string `json:"key"`
	Limit int    `json:"limit"`
	// First begins a step, which may have been begun in another worker before.
	First   bool     `json:"first"`
	Changes []effect `json:"changes"`
}

// pageBytes ends a page of a scan.
const pageBytes = 256 << 10

// read is [worker.Request.Read]. It answers nothing once the turn is spoilt.
func (r *itemReader) read(text []byte) []byte {
	r.handler.reads.Store(true)
	var q itemQuery
	if json.Unmarshal(text, &q, knownOnly) != nil {
		r.misread(errGarbled)
		return nil
	} else if q.First {
		r.effects = effects{collections: r.of.places, rows: app.Overlay{Below: r.below}}
	}
	for i := range q.Changes {
		r.failure = cmp.Or(r.failure, r.of.change(&r.effects, &q.Changes[i]))
	}
	result, err := r.answer(&q)
	if r.misread(err); r.spoilt() != nil {
		return nil
	}
	return result
}

func (r *itemReader) answer(q *itemQuery) ([]byte, error) {
	held := r.of.items[q.Name]
	switch {
	case held == nil:
		return nil, r.of.errNotHeld(q.Name)
	case q.Do == "len":
		n, err := app.Length(r.readRow(app.LengthRow(q.Name)))
		return strconv.AppendInt(nil, int64(n), 10), err
	case q.Do == "get":
		if data := r.readRow(app.ItemRow(q.Name, q.Key)); data != nil {
			return held.appendJSON([]byte{'.'}, data)
		}
		return []byte{'-'}, nil
	case q.Do != "scan":
		return nil, errGarbled
	case q.Limit > MaxScan:
		r.refusal = fmt.Errorf(
			"cannot scan %d items of %q in one go: take up to %d, and go on from the last",
			q.Limit,
			q.Name,
			MaxScan,
		)
		return nil, nil
	}
	return r.page(held, q)
}

// page has a line for each item, after one that says whether it is full.
func (r *itemReader) page(held *shapedPlace, q *itemQuery) (page []byte, err error) {
	page, left, keyAt := []byte{'.'}, q.Limit, len(app.ItemRow(q.Name, ""))
	if left <= 0 {
		return page, nil
	}
	scanErr := r.rows.Scan(app.ItemRow(q.Name, q.Key), app.ItemRow(q.Name, app.AfterKeys), func(row app.Row) bool {
		if page, err = jsontext.AppendQuote(append(page, '\n'), row.Name[keyAt:]); err == nil {
			page, err = held.appendJSON(append(page, '\t'), row.Value)
		}
		left--
		return err == nil && left > 0 && len(page) < pageBytes
	})
	if err == nil && left > 0 && len(page) >= pageBytes {
		page[0] = '+'
	}
	return page, cmp.Or(err, scanErr)
}
