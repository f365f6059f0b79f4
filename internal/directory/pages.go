package directory

import (
	"cmp"
	"errors"
	"slices"

	pb "github.com/keelhaul/keelhaul/internal/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/placement"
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
	if lineage(base) != lineage(t.Version) {
		since = 0
	}
	rows := t.Since(since)
	if from != nil {
		rows.Members, next = pageOf(rows.Members, from)
	}
	if next != nil {
		rows = placement.Rows{Members: rows.Members}
	}
	u = encodeRows(rows)
	u.Base, u.Version, u.Whole = base, t.Version, since == 0
	return u, next
}

func pageOf(members []placement.Member, from *pb.Cursor) (_ []placement.Member, next *pb.Cursor) {
	members = slices.DeleteFunc(members, func(m placement.Member) bool {
		return m.Stamp < from.Stamp || m.Stamp == from.Stamp && uint64(m.ID) < from.Id
	})
	slices.SortFunc(members, func(a, b placement.Member) int { return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.ID, b.ID)) })
	size := 0
	for i, m := range members {
		if size >= pageBytes {
			return members[:i], &pb.Cursor{Stamp: m.Stamp, Id: uint64(m.ID)}
		}
		size += memberBytes + len(m.Name) + len(m.Addr) + len(m.URL) + len(m.Machine) + len(m.Zone)
	}
	return members, nil
}

// inPages asks until an answer is the last, and gives that the rows of the earlier ones.
func inPages(from *pb.Cursor, ask func(*pb.Cursor) (*pb.Answer, error)) (*pb.Answer, error) {
	a, err := ask(from)
	for err == nil && a.NextPage != nil {
		before := a.Update
		if a, err = ask(a.NextPage); err != nil {
			break
		}
		if before == nil || a.Update == nil || a.Update.Version < before.Version || lineage(a.Update.Version) != lineage(before.Version) {
			return nil, errors.New("the table was replaced while it was being fetched")
		}
		a.Update.Members = append(before.Members, a.Update.Members...) // of two rows for one disk, the later counts
	}
	return a, err
}
