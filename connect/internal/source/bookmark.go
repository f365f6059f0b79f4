package source

import (
	"encoding/json"
	"slices"
	"time"
)

// bookmark is kept as the metadata of a committed offset, and says what that offset is true of.
// Later releases must read it.
type bookmark struct {
	basis
	Trail trail `json:"trail"`
	// Replay is how far the partition had been read when a resume last went back.
	Replay int64 `json:"replay,omitempty"`
	// Began is where the source began, once a change of its rule has taken that from the trail.
	Began int64 `json:"began,omitempty"`
}

// basis is what must be unchanged for the records before an offset to count as dealt with.
type basis struct {
	TopicID string `json:"topic"`
	History string `json:"history"`
	Rule    uint32 `json:"rule"` // see [mapping.rule]
}

// readBookmark finds none if Kafka's own tools have set the offset.
func readBookmark(metadata string) (b bookmark, ours bool) {
	err := json.Unmarshal([]byte(metadata), &b)
	return b, err == nil && b.History != ""
}

func (b bookmark) String() string {
	text, _ := json.Marshal(b)
	return string(text)
}

// A mark says that by some second, all records before an offset had been dealt with.
type mark [2]int64

func (m mark) second() int64 { return m[0] }
func (m mark) offset() int64 { return m[1] }

// trail is how far a partition had come at some earlier times, oldest first. Records' own times cannot say that: a
// producer sets them, and a source may be behind. A first mark of second 0 is where the source began,
// and any other is where its rule last changed.
type trail []mark

// with adds a mark. It drops one wherever that leaves a gap which is no longer than it is old,
// so ten years take under 60 marks, and a broker's 4 KiB of metadata are enough.
func (t trail) with(now time.Time, offset int64) trail {
	last := mark{now.Unix() + 1, offset}
	all, kept := append(slices.Clone(t), last), trail{}
	for i, m := range t.upTo(offset) {
		if i == 0 || m.second() < last.second() && all[i+1].second()-kept[len(kept)-1].second() > last.second()-all[i+1].second() {
			kept = append(kept, m)
		}
	}
	return append(kept, last)
}

// upTo is for a partition that is read from an offset. Marks beyond that say nothing of the records that come now:
// the source may have begun after them, or a broker may have cut its log back.
func (t trail) upTo(offset int64) trail {
	cut := make(trail, len(t))
	for i, m := range t {
		cut[i] = mark{m.second(), min(m.offset(), offset)}
	}
	return cut
}

// at returns an offset that had been reached by a time, if the trail goes back so far.
func (t trail) at(when time.Time) (offset int64, known bool) {
	for _, m := range t {
		if m.second() <= when.Unix() {
			offset, known = m.offset(), true
		}
	}
	return offset, known
}
