package app

import (
	"strconv"
	"strings"

	"github.com/google/btree"
)

// An actor's collections lie in one ordered set of rows, and that is all that the
// journal knows of them. Each collection has a row for its length and one for each item.
// These names are part of the disk format.

// LengthRow names the row that holds a collection's length.
func LengthRow(collection string) string { return collection + "#" }

// ItemRow names an item's row. No key begins with [AfterKeys].
func ItemRow(collection, key string) string { return collection + "/" + key }

// FirstOfCollection is the least name that an item can have in the collection of that item's row.
func FirstOfCollection(row string) string { return row[:strings.IndexByte(row, '/')+1] }

// AfterKeys sorts after any key, since it is not UTF-8.
const AfterKeys = "\xff"

// Length reads the value of a [LengthRow], which is nil for an empty collection.
// Its stamp says how many items have each shape.
func Length(value []byte) (int, error) {
	if value == nil {
		return 0, nil
	}
	return strconv.Atoi(string(Unstamped(value)))
}

// Row is a name and its value. As a change, one with no value is a deletion.
type Row struct {
	Name  string
	Value []byte
}

// Rows reads an actor's rows. Values must not be changed.
type Rows interface {
	// Get returns nil if there is no such row.
	Get(name string) ([]byte, error)
	// Scan visits the rows from one name up to another, for as long as visit says.
	Scan(from, to string, visit func(Row) bool) error
}

// Overlay is changes that lie on top of other rows. There are two: a handler's
// own, and under those the changes of the turns that are not yet saved.
type Overlay struct {
	Below   Rows // nil for none
	changes *btree.BTreeG[*Row]
}

// Set adds a change, in place of any to the same row.
func (o *Overlay) Set(r *Row) {
	if o.changes == nil {
		o.changes = btree.NewG(16, func(a, b *Row) bool { return a.Name < b.Name })
	}
	o.changes.ReplaceOrInsert(r)
}

// Forget takes a change out, unless a later one has replaced it.
func (o *Overlay) Forget(r *Row) {
	if o.find(r.Name) != r {
		return
	}
	if o.changes.Delete(r); o.changes.Len() == 0 {
		o.changes = nil
	}
}

// Over returns a copy that lies on other rows, and that later changes do not
// reach. It takes constant time.
func (o *Overlay) Over(below Rows) *Overlay {
	if o.changes == nil {
		return &Overlay{Below: below}
	}
	return &Overlay{below, o.changes.Clone()}
}

// Changes lists the changes in order.
func (o *Overlay) Changes() (rows []*Row) {
	if o.changes != nil {
		o.changes.Ascend(func(r *Row) bool {
			rows = append(rows, r)
			return true
		})
	}
	return rows
}

func (o *Overlay) find(name string) *Row {
	if o.changes == nil {
		return nil
	}
	r, _ := o.changes.Get(&Row{Name: name})
	return r
}

// Get implements [Rows].
func (o *Overlay) Get(name string) ([]byte, error) {
	if r := o.find(name); r != nil {
		return r.Value, nil
	} else if o.Below == nil {
		return nil, nil
	}
	return o.Below.Get(name)
}

// Scan implements [Rows]. It merges two ordered lists: before each row from below,
// it visits the changes that sort ahead of that row.
func (o *Overlay) Scan(from, to string, visit func(Row) bool) (err error) {
	more := true
	changesUpTo := func(end string) {
		if more && o.changes != nil {
			o.changes.AscendRange(&Row{Name: from}, &Row{Name: end}, func(r *Row) bool {
				more = r.Value == nil || visit(*r)
				return more
			})
		}
		from = end
	}
	if o.Below != nil {
		err = o.Below.Scan(from, to, func(r Row) bool {
			// If this very row has a change, the next call of changesUpTo visits that instead.
			if changesUpTo(r.Name); more && o.find(r.Name) == nil {
				more = visit(r)
			}
			return more
		})
	}
	if err == nil {
		changesUpTo(to)
	}
	return err
}
