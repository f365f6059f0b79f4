package source

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/connect/internal/config"
)

// bookmark is kept as the metadata of a committed offset, and says what that offset is true of.
// Later releases must read it.
type bookmark struct {
	basis
	Trail trail `json:"trail"`
}

// basis is what must be unchanged for the records before an offset to count as dealt with.
type basis struct {
	TopicID string `json:"topic"`
	History string `json:"history"`
	Rule    uint32 `json:"rule"` // see [mapping.rule]
}

// readBookmark takes an offset that has none, as when Kafka's own tools have set it, for the operator's word that it is right.
func readBookmark(metadata string, now basis) (b bookmark) {
	if json.Unmarshal([]byte(metadata), &b) != nil || b.History == "" {
		return bookmark{basis: now}
	}
	return b
}

func (b bookmark) String() string {
	text, _ := json.Marshal(b)
	return string(text)
}

// check fails if a source may not go on from the bookmark. One of an earlier topic is no obstacle, since it is not used.
func (b bookmark) check(now basis, name config.Name) error {
	switch {
	case b.TopicID != now.TopicID:
	case b.Rule != now.Rule:
		return fmt.Errorf("records now get their actors or their ids in another way, so one that is read again would count twice; "+
			"change that back, or if the source had caught up before the change, run: keelhaul-connect resume FILE %s committed", name)
	case b.History != now.History:
		return fmt.Errorf("the cluster has been restored, recovered by force or replaced, and may lack records before the committed offsets; "+
			"to send them again, run: keelhaul-connect resume FILE %s oldest (or the time at which the backup began)", name)
	}
	return nil
}

// A mark says that by some second, all records before an offset had been dealt with.
type mark [2]int64

func (m mark) second() int64 { return m[0] }
func (m mark) offset() int64 { return m[1] }

// trail is how far a partition had come at some earlier times, oldest first. Records' own times cannot say that: a
// producer sets them, and a source may be behind. A first mark of second 0 is where the source began.
type trail []mark

// with adds a mark. It drops one wherever that leaves a gap which is no longer than it is old,
// so ten years take under 60 marks, and a broker's 4 KiB of metadata are enough.
func (t trail) with(now time.Time, offset int64) trail {
	last := mark{now.Unix() + 1, offset}
	all, kept := append(slices.Clone(t), last), trail{}
	for i, m := range t {
		if i == 0 || m.second() < last.second() && all[i+1].second()-kept[len(kept)-1].second() > last.second()-all[i+1].second() {
			kept = append(kept, mark{m.second(), min(m.offset(), offset)}) // a broker may have cut its log back
		}
	}
	return append(kept, last)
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
