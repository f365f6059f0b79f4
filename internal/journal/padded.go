package journal

import (
	"bytes"
	"strings"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Up to cluster version 2, a batch could have an id saved with blanks at either end. A header loses
// those, so such an id must also be known without them. No filter can say whether it is, and it takes
// a few seeks. So a shard that may have such ids is searched once, and if it has none is spared the seeks.

const blanks = " \t"

// findPadded finds the receipt of an id that was saved with blanks around it, or nil.
func (a *Actor) findPadded(id string) (*pb.Receipt, error) {
	if a.position == 0 || a.s.meta.Load().Padding == pb.Padding_NO_ID_PADDED {
		return nil, nil
	}
	var saved string
	err := a.walkIDs(func(ids *idIterator) { saved = ids.padded("", id) })
	if err := a.s.checked(err); saved == "" || err != nil {
		return nil, err
	}
	return a.findReceipt(saved)
}

// padded finds an id that consists of prefix, any blanks, rest, and any blanks. It follows only what some id begins with.
func (ids *idIterator) padded(prefix, rest string) (found string) {
	if prefix != "" && (!ids.seek(prefix) || !bytes.HasPrefix(ids.id(), []byte(prefix))) {
		return ""
	} else if rest != "" {
		found = ids.padded(prefix+rest, "")
	} else if prefix != "" && len(ids.id()) == len(prefix) {
		return prefix
	}
	for i := 0; i < len(blanks) && found == ""; i++ {
		found = ids.padded(prefix+blanks[i:i+1], rest)
	}
	return found
}

// surveyPadding finds out whether the shard has a padded id, unless that is known. None is ever added.
func (s *Maintenance) surveyPadding() {
	if s.meta.Load().Padding != pb.Padding_PADDING_UNKNOWN {
		return
	}
	const page = 1024
	found := pb.Padding_NO_ID_PADDED
	for _, k := range append([]kind{kindReceipt}, s.inherited...) {
		for rest := span(k, s.desc.Range); rest.Start != nil && found == pb.Padding_NO_ID_PADDED; s.Queue.Yield() {
			err := s.walk(rest, func(it *disk.Iterator) error {
				rest.Start = nil
				for ok, n := it.First(), 0; ok; ok, n = it.Next(), n+1 {
					if n == page {
						rest.Start = bytes.Clone(it.Key())
						break
					} else if _, id, _ := cutText(it.Key()[sliceKeyLen:]); len(strings.Trim(string(id), blanks)) < len(id) && !isStub(id) {
						found = pb.Padding_SOME_ID_PADDED
						break
					}
				}
				return nil
			})
			if s.checked(err) != nil {
				return
			}
		}
	}
	s.commit(s.ctx, func(e *pb.Entry) { e.Padding = found })
}
