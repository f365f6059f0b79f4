package journal

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

var errDoubtEnded = api.Errorf(api.CodeConflict, "that message was not skipped, since the listed mail has come again or been released; "+
	"it is applied within seconds, so see its receiver's history")

// reserve comes before a skip, which takes a piece for the repeat of a listed one. If it is news after all, the true repeat
// is yet to come. So that is parked and not dropped, if it has the skipped one's root, or its route and name. The caller keeps strikes out.
func (f *Forgotten) reserve(r Route, m *pb.Mail, needsVerdict bool) error {
	var decided []*pb.Row
	err := f.s.walk(prefixed(unreleasedKey(ownerOf(r.From), r.To.String(), m.Message)), func(it *disk.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			root, err := it.Value()
			if err != nil {
				return err
			}
			decided = append(decided, decidedRow(r.From.Slice(), root))
		}
		return nil
	})
	if err := f.s.checked(err); err != nil {
		return err
	}
	if !m.Summed {
		if err := f.doubt(r, []*pb.Mail{m}); err != nil {
			return err
		} else if m.Doubt == pb.Doubt_NO_DOUBT && !needsVerdict {
			return errDoubtEnded
		} else if m.Doubt == pb.Doubt_LISTED_ROOT {
			decided = append(decided, decidedRow(r.From.Slice(), listedRoot(m)))
		}
	}
	return f.s.commitRows(decided)
}

func decidedRow(slice ident.Slice, root []byte) *pb.Row {
	return &pb.Row{Key: forgottenKey(slice, tagDecided, root), Value: []byte{}}
}

func (s *MailRecovery) commitRows(all []*pb.Row) error {
	for rows := range slices.Chunk(all, scanItems) {
		if err := s.commitScan(&pb.ScanStep{Rows: rows}); err != nil {
			return err
		}
	}
	return nil
}

// SkipNeedsLeave reports whether a parked message may be skipped only after [Forgotten.AllowSkip].
func SkipNeedsLeave(p *pb.Stuck) bool {
	return p.Record.From != "" && p.Doubt != pb.Doubt_NO_DOUBT && p.Doubt != pb.Doubt_BEHIND_GAP
}

// A further recovery may take those marks from a sender, while the receiver keeps the skip. So a scan makes them again, from every
// forgotten piece that was skipped, may still be, or cannot be traced. Such a piece stands only for mail of an earlier series,
// since nothing else was listed when it left.

// possibleSkips has, for the slices of their senders, the latest series in which a piece may stand for some kin.
type possibleSkips map[ident.Slice]map[kin]uint64

// kin is the listed pieces of a root, of a route, or of one name on a route.
type kin struct{ root, from, to, message string }

func (p possibleSkips) add(found []*pb.Forgotten) {
	for _, f := range found {
		series := f.Number / seriesNumbers
		if series == 0 || f.Judged == 0 && f.Message != "" {
			continue
		}
		from, _ := ident.ParseActor(f.From)
		if p[from.Slice()] == nil {
			p[from.Slice()] = map[kin]uint64{}
		}
		latest := p[from.Slice()]
		for _, k := range []kin{{root: string(f.Root[:min(len(f.Root), rootLen)])}, {from: f.From, to: f.To, message: f.Message}} {
			latest[k] = max(latest[k], series)
		}
	}
}

// reserveAgain marks the roots of the listed pieces that the skips may stand for.
func (s *MailRecovery) reserveAgain(skips possibleSkips) error {
	var decided []*pb.Row
	for _, slice := range slices.Sorted(maps.Keys(skips)) {
		latest, pieces := skips[slice], forgottenKey(slice, tagPiece)
		err := s.walk(prefixed(pieces), func(it *disk.Iterator) error {
			for ok := it.First(); ok; ok = it.Next() {
				var f pb.Forgotten
				if err := current(it, &f); err != nil {
					return err
				} else if len(it.Key()) < len(pieces)+rootLen {
					return malformed(it.Key())
				}
				root := it.Key()[len(pieces):][:rootLen]
				series := max(latest[kin{root: string(root)}], latest[kin{from: f.From, to: f.To}], latest[kin{from: f.From, to: f.To, message: f.Message}])
				if f.Kind == pb.Forgotten_TRACED && lastNumber(it.Key())/seriesNumbers < series {
					decided = append(decided, decidedRow(slice, root))
				}
			}
			return nil
		})
		if err := s.checked(err); err != nil {
			return err
		}
	}
	return s.commitRows(decided)
}
