package sandbox

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Detach copies a call, so that it can be made when its actor has moved on. The copy has
// the actor's first rows, as far as wholeBytes go, and calls lacking if it is asked for others.
// size is about how many bytes it keeps alive.
func Detach(c *Call, lacking func()) (_ *Call, size int) {
	copied := *c
	size = len(c.Input.Body) + len(c.Input.State.Data) + len(c.Input.Result.Data) + sizeOf(c.Items)
	copied.Input.MayEncode, copied.Input.Renew, copied.Input.BodyRead = nil, nil, nil
	if c.Input.Rows == nil {
		return &copied, size
	}
	first := read(c.Input.Rows, &scan{To: app.AfterKeys, Bytes: wholeBytes})
	rows := copiedRows{span{to: app.AfterKeys, rows: first.Rows}, lacking}
	if first.Full || first.Err != "" {
		if rows.to = ""; len(first.Rows) > 0 {
			rows.to = after(first.Rows[len(first.Rows)-1].Name)
		}
	}
	copied.Input.Rows = rows
	return &copied, size + sizeOf(first.Rows)
}

func sizeOf(rows []app.Row) (size int) {
	for _, r := range rows {
		size += rowOverhead + len(r.Name) + len(r.Value)
	}
	return size
}

type copiedRows struct {
	span
	lacking func()
}

var errNotCopied = errors.New("the row was not copied")

func (c copiedRows) Get(name string) (value []byte, err error) {
	err = c.Scan(name, after(name), func(r app.Row) bool {
		value = r.Value
		return false
	})
	return value, err
}

func (c copiedRows) Scan(from, to string, visit func(app.Row) bool) error {
	for _, r := range c.rows {
		if r.Name >= to || r.Name >= from && !visit(r) {
			return nil
		}
	}
	if to <= c.to || c.to == app.AfterKeys {
		return nil
	}
	c.lacking()
	return errNotCopied
}
