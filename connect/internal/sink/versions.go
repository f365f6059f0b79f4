package sink

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/client"
)

// A Migrate changes what a read shows without a turn, so a sink keeps the old form of each idle actor until it is refilled.
// To say so, a part saves behind its cursor the oldest and the newest version of each type's state that it may have written.

// versions has those above 1, by type. So the cursor of a program without a Migrate is the feed's own.
type versions map[string]uint32

func (v versions) of(name string) uint32 { return max(v[name], 1) }

// stateVersions are what one part has written, and what the cluster has shown it.
type stateVersions struct {
	oldest versions // nil before the first page of a copy
	newest versions
	latest versions // the highest that it has been shown since it was started
	now    versions // of the node that has given the last page
	forms  stateForms
}

// splitCursor undoes [stateVersions.behind].
func splitCursor(saved string) (cursor string, _ *stateVersions) {
	v := &stateVersions{newest: versions{}, latest: versions{}, forms: stateForms{written: map[string]string{}}}
	if saved == "" {
		return "", v
	}
	fields := strings.Split(saved, " ")
	v.oldest = versions{}
	for _, field := range fields[1:] {
		if name, form, is := strings.Cut(field, formMark); is {
			v.forms.written[name] = form
			continue
		}
		name, span, _ := strings.Cut(field, "=")
		first, last, _ := strings.Cut(span, "-")
		oldest, _ := strconv.ParseUint(first, 10, 32) // or else 0, which counts as the oldest
		newest, _ := strconv.ParseUint(last, 10, 32)
		v.oldest[name], v.newest[name] = uint32(oldest), uint32(max(oldest, newest))
	}
	return fields[0], v
}

func (v *stateVersions) behind(cursor string) string {
	for _, name := range slices.Sorted(maps.Keys(v.newest)) {
		if oldest, newest := v.oldest.of(name), v.newest.of(name); oldest < newest {
			cursor += fmt.Sprintf(" %s=%d-%d", name, oldest, newest)
		} else if oldest > 1 {
			cursor += fmt.Sprintf(" %s=%d", name, oldest)
		}
	}
	return cursor + v.forms.String()
}

// note takes a page that is about to be written. During a deploy its hosts may show other versions than the node that has answered.
func (v *stateVersions) note(page client.FeedPage) {
	if v.oldest == nil {
		v.oldest = versions{}
		maps.Copy(v.oldest, page.StateVersions)
		maps.Copy(v.newest, page.StateVersions)
	}
	v.now = page.StateVersions
	v.forms.note(page)
	for name, version := range page.StateVersions {
		v.latest[name] = max(v.latest[name], version)
	}
	written := func(name string, version uint32) {
		v.oldest[name], v.newest[name] = min(v.oldest[name], version), max(v.newest[name], version)
	}
	for i := range page.Actors {
		written(page.Actors[i].Type, page.Actors[i].StateVersion)
	}
	for i := range page.Turns {
		written(page.Turns[i].Type, page.Turns[i].StateVersion)
	}
}

const refillAdvice = "once the deploy is over, stop the sink and run: keelhaul-connect refill FILE"

// trouble does not stop the sink, whose turns and erasures are as true as before.
func (v *stateVersions) trouble(sink string) error {
	for _, name := range slices.Sorted(maps.Keys(v.newest)) {
		if had, has := v.newest.of(name), v.now.of(name); had > has {
			return fmt.Errorf("a node has the state of %s at version %d, as when a Migrate is taken back, and the sink may hold states of version %d; %s %s", name, has, had, refillAdvice, sink)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(v.latest)) {
		if had, has := v.oldest.of(name), v.latest.of(name); had < has {
			return fmt.Errorf("a Migrate has brought the state of %s to version %d, and the sink may hold states of version %d; %s %s", name, has, had, refillAdvice, sink)
		}
	}
	return v.forms.trouble(sink)
}
