package sandbox

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/app"
)

// Every Put first gets its row, to keep the collection's length. At a round trip each, a
// large turn would hold its actor for seconds. So a call that gets many rows reads ahead.
const (
	plainGets  = 8       // a call that needs no more trips than this reads only what it asks for
	aheadBytes = 8 << 10 // bounds what is read in vain
	maxSpans   = 8       // a turn may fill several collections side by side
)

// parentRows reads the rows of a call's actor, which only the parent has. They do not
// change during the call, whose own changes lie on top of them.
type parentRows struct {
	server *server
	number uint64
	waited time.Duration // for the last page
	trips  int           // that Get has made
	ahead  []span        // oldest first
}

// span is a range of names, and holds every row that lies in it.
type span struct {
	from, to string
	rows     []app.Row
}

// after is the first name that sorts after another.
func after(name string) string { return name + "\x00" }

func valueOf(rows []app.Row, name string) []byte {
	if i := slices.IndexFunc(rows, func(r app.Row) bool { return r.Name == name }); i >= 0 {
		return rows[i].Value
	}
	return nil
}

func (p *parentRows) Get(name string) ([]byte, error) {
	for _, s := range p.ahead {
		if s.from <= name && name < s.to {
			return valueOf(s.rows, name), nil
		}
	}
	if p.trips++; p.trips <= plainGets {
		got, err := p.fetch(scan{From: name, To: after(name)})
		return valueOf(got.Rows, name), err
	}
	got, err := p.fetch(scan{From: name, To: app.AfterKeys, Bytes: aheadBytes})
	if err != nil {
		return nil, err
	}
	s := span{from: after(name), to: app.AfterKeys, rows: got.Rows}
	if got.Full {
		s.to = after(got.Rows[len(got.Rows)-1].Name)
	}
	p.ahead = append(p.ahead[max(0, len(p.ahead)+1-maxSpans):], s)
	return valueOf(got.Rows, name), nil
}

func (p *parentRows) Scan(from, to string, visit func(app.Row) bool) error {
	for {
		got, err := p.fetch(scan{From: from, To: to})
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

func (p *parentRows) fetch(s scan) (page, error) {
	asked := time.Now()
	defer func() { p.waited = time.Since(asked) }()
	pages := make(chan page, 1)
	p.server.scans.Store(p.number, pages)
	s.Waited = p.waited
	p.server.respond(&response{Number: p.number, Scan: &s})
	select {
	case got := <-pages:
		if got.Err != "" {
			return page{}, errors.New(got.Err)
		}
		return got, nil
	case <-p.server.stopped:
		return page{}, io.ErrClosedPipe
	}
}
