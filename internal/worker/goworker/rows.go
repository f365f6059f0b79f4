package goworker

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Every Put first gets its row, to keep the collection's length. At a round trip each, a
// large turn would hold its actor for seconds. So a call that gets many rows reads ahead.
const (
	plainGets  = 8       // a call that needs no more trips than this reads only what it asks for
	aheadBytes = 8 << 10 // bounds what is read in vain
	maxSpans   = 8       // a turn may fill several collections side by side
	pageRows   = 64

	// A call that still makes many trips is sent the collection, as far as wholeBytes go.
	wholeEvery, wholeBytes = 64, 2 << 20
	rowOverhead            = 48
)

// parentRows reads the rows of a call's actor, which only the parent has. They do not
// change during the call, whose own changes lie on top of them.
type parentRows struct {
	server *server
	number uint64
	place  *place
	waited time.Duration // for the last page
	trips  int           // that Get has made
	ahead  []span        // oldest first
	whole  []span        // each from the start of a collection
}

// span is a range of names, and holds every row that lies in it.
type span struct {
	from, to string
	rows     []app.Row
}

// after is the first name that sorts after another.
func after(name string) string { return name + "\x00" }

func (s span) covers(name string) bool { return s.from <= name && name < s.to }

func valueOf(rows []app.Row, name string) []byte {
	if i, ok := slices.BinarySearchFunc(rows, name, func(r app.Row, name string) int { return strings.Compare(r.Name, name) }); ok {
		return rows[i].Value
	}
	return nil
}

func (p *parentRows) Get(name string) ([]byte, error) {
	for _, spans := range [][]span{p.whole, p.ahead} {
		for _, s := range spans {
			if s.covers(name) {
				return valueOf(s.rows, name), nil
			}
		}
	}
	if p.trips++; p.trips <= plainGets {
		return p.getOne(name)
	}
	// Reading ahead is of no use to keys that fall, or come in no order.
	first := app.FirstOfCollection(name)
	if p.trips%wholeEvery == 0 && len(p.whole) < maxSpans && !slices.ContainsFunc(p.whole, func(s span) bool { return s.from == first }) {
		s := p.readSpan(scan{From: first, To: first + app.AfterKeys, Bytes: wholeBytes})
		if p.whole = append(p.whole, s); s.covers(name) {
			return valueOf(s.rows, name), nil
		}
	}
	s := p.readSpan(scan{From: name, To: app.AfterKeys, Rows: pageRows, Bytes: aheadBytes})
	if !s.covers(name) {
		return p.getOne(name)
	}
	value := valueOf(s.rows, name)
	s.from = after(name)
	p.ahead = append(p.ahead[max(0, len(p.ahead)+1-maxSpans):], s)
	return value, nil
}

func (p *parentRows) getOne(name string) ([]byte, error) {
	got, err := p.fetch(scan{From: name, To: after(name), Rows: 1})
	return valueOf(got.Rows, name), err
}

// readSpan ends the span before a row that cannot be read, which the call may never ask for.
func (p *parentRows) readSpan(s scan) span {
	got, err := p.fetch(s)
	switch {
	case err == nil && !got.Full:
		return span{s.From, s.To, got.Rows}
	case len(got.Rows) == 0:
		return span{from: s.From, to: s.From}
	}
	return span{s.From, after(got.Rows[len(got.Rows)-1].Name), got.Rows}
}

// Scan begins with a small page, since the call may want only the first row.
func (p *parentRows) Scan(from, to string, visit func(app.Row) bool) error {
	for bytes := aheadBytes; ; bytes = min(4*bytes, wholeBytes) {
		got, err := p.fetch(scan{From: from, To: to, Rows: pageRows, Bytes: bytes})
		for _, r := range got.Rows {
			if !visit(r) {
				return nil
			}
		}
		if err != nil || !got.Full {
			return err
		}
		from = after(got.Rows[len(got.Rows)-1].Name)
	}
}

// renew asks for no rows, and only for more time.
func (p *parentRows) renew() error {
	_, err := p.fetch(scan{Renew: true})
	return err
}

func (p *parentRows) fetch(s scan) (page, error) {
	p.place.leave()
	asked := time.Now()
	s.Waited = p.waited
	got, err := p.ask(s)
	p.waited = time.Since(asked)
	return got, cmp.Or(p.place.enter(nil), err)
}

func (p *parentRows) ask(s scan) (page, error) {
	pages := make(chan page, 1)
	p.server.scans.Store(p.number, pages)
	p.server.respond(&response{Number: p.number, Scan: &s})
	select {
	case got := <-pages:
		if got.Err != "" {
			return got, errors.New(got.Err)
		}
		return got, nil
	case <-p.server.stopped:
		return page{}, io.ErrClosedPipe
	}
}
