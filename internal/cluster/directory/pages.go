package directory

import (
	"cmp"
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// The rows of retired disks are kept for ever, so an update may be too large for one answer. It then
// goes in pages of members' rows, oldest first, and the last page brings all other rows and the version.
//
// The table may change meanwhile, and the sender remembers nothing. A row that changes gets a later
// stamp than any that was sent, and so comes again. So the pages add up to exactly the last one's table.
//
// Only a caller that asks gets pages. A program before cluster version 4 neither asks nor heeds it, and has it all in one.
const (
	pageBytes   = 4 << 20
	memberBytes = 96 // at most, besides its strings
)

// page is the part of [diff] that begins at a cursor, and where the next part begins, if there is one. With no cursor it is all.
func page(base uint64, t *placement.Table, from *pb.Cursor) (u *pb.Update, next *pb.Cursor) {
	since := base
	if !leadsTo(base, t) {
		since = 0
	}
	var rows placement.Rows
	if from == nil {
		rows = t.Since(since)
	} else if rows.Members, next = pageOf(t, since, from); next == nil {
		rest := (&placement.Table{Settings: t.Settings, Schemas: t.Schemas, Shards: t.Shards, Directory: t.Directory}).Since(since)
		rows.Settings, rows.Schemas, rows.Shards = rest.Settings, rest.Schemas, rest.Shards
	}
	u = encodeRows(rows)
	u.Base, u.Version, u.Whole = base, t.Version, since == 0
	return u, next
}

func pageOf(t *placement.Table, since uint64, from *pb.Cursor) (members []placement.Member, next *pb.Cursor) {
	size := 0
	for _, m := range oldest(t, since, from, pageBytes/memberBytes+2) { // more than fit
		if size >= pageBytes {
			return members, &pb.Cursor{Stamp: m.Stamp, Id: uint64(m.ID)}
		}
		members = append(members, *m)
		size += memberBytes + len(m.Name) + len(m.Addr) + len(m.URL) + len(m.Machine) + len(m.Zone)
	}
	return members, nil
}

// oldest returns, in order, the first n members' rows from a cursor on that have changed since a version.
// It neither copies nor sorts the others, which for a large table would take longer than a call may.
func oldest(t *placement.Table, since uint64, from *pb.Cursor, n int) (found []*placement.Member) {
	byAge := func(a, b *placement.Member) int {
		return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.ID, b.ID))
	}
	first := &placement.Member{Stamp: from.Stamp, ID: ident.Node(from.Id)}
	var last *placement.Member // no later row is among them
	for _, list := range [][]placement.Member{t.Members, t.Retired} {
		for i := range list {
			m := &list[i]
			if m.Stamp <= since || byAge(m, first) < 0 || last != nil && byAge(m, last) > 0 {
				continue
			}
			if found = append(found, m); len(found) == 2*n {
				slices.SortFunc(found, byAge)
				found, last = found[:n], found[n-1]
			}
		}
	}
	slices.SortFunc(found, byAge)
	return found[:min(n, len(found))]
}

// replaces reports whether a page is of a table that an earlier page's does not lead to.
// The last page has the settings if they have changed, as they do at a leap.
func replaces(page, earlier *pb.Update) bool {
	later := &placement.Table{Version: page.Version, Settings: placement.Settings{LeaptTo: page.Settings.GetLeaptTo()}}
	return page.Whole != earlier.Whole || !leadsTo(earlier.Version, later)
}

// inPages asks until an answer is the last, and gives that the rows of the earlier ones.
func inPages(from *pb.Cursor, ask func(*pb.Cursor) (*pb.Answer, error)) (*pb.Answer, error) {
	a, err := ask(from)
	for err == nil && a.NextPage != nil {
		before := a.Update
		if a, err = ask(a.NextPage); err != nil {
			break
		}
		if before == nil || a.Update == nil || a.Update.Version < before.Version || replaces(a.Update, before) {
			return nil, errors.New("the table was replaced while it was being fetched")
		}
		a.Update.Members = append(before.Members, a.Update.Members...) // of two rows for one disk, the later counts
	}
	return a, err
}
