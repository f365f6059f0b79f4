package journal

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

var errNoLongerAlike = api.Errorf(api.CodeConflict, "that message was not skipped, since the listed mail that it was like has come again or been released; "+
	"it is applied within seconds, so see its receiver's history")

// reserveAlike comes before a skip, which takes a piece for the repeat of those that it is like. If it is news after all,
// their true repeat is yet to come, and must be parked and not dropped. The caller keeps strikes out.
func (f *Forgotten) reserveAlike(r Route, m *pb.Mail) error {
	var decided []*pb.Row
	err := f.s.walk(alikeRows(r, m), func(it *disk.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			root, err := it.Value()
			if err != nil {
				return err
			}
			decided = append(decided, &pb.Row{Key: forgottenKey(r.From.Slice(), tagDecided, root), Value: []byte{}})
		}
		return nil
	})
	if err := f.s.checked(err); err != nil {
		return err
	}
	if len(decided) == 0 && !m.Summed {
		if err := f.doubt(r, []*pb.Mail{m}); err != nil || m.Doubt != pb.Doubt_NO_DOUBT {
			return err
		}
		return errNoLongerAlike
	}
	for rows := range slices.Chunk(decided, scanItems) {
		if err := f.s.commitScan(&pb.ScanStep{Rows: rows}); err != nil {
			return err
		}
	}
	return nil
}
