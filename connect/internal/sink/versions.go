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
// To say so, a part saves behind its cursor the oldest version of each type's state that it may have written.

// versions has those above 1, by type. So the cursor of a program without a Migrate is the feed's own.
type versions map[string]uint32

func (v versions) of(name string) uint32 { return max(v[name], 1) }

// stateVersions are what one part has written, and what the cluster has shown it.
type stateVersions struct {
	oldest versions // nil before the first page of a copy
	latest versions
}

// splitCursor undoes [stateVersions.behind].
func splitCursor(saved string) (cursor string, _ *stateVersions) {
	v := &stateVersions{latest: versions{}}
	if saved == "" {
		return "", v
	}
	fields := strings.Split(saved, " ")
	v.oldest = versions{}
	for _, field := range fields[1:] {
		name, number, _ := strings.Cut(field, "=")
		version, _ := strconv.ParseUint(number, 10, 32) // or else 0, which counts as the oldest
		v.oldest[name] = uint32(version)
	}
	return fields[0], v
}

func (v *stateVersions) behind(cursor string) string {
	for _, name := range slices.Sorted(maps.Keys(v.oldest)) {
		if v.oldest[name] > 1 {
			cursor += fmt.Sprintf(" %s=%d", name, v.oldest[name])
		}
	}
	return cursor
}

// note takes a page that is about to be written. During a deploy its hosts may show other versions than the node that has answered.
func (v *stateVersions) note(page client.FeedPage) {
	if v.oldest == nil {
		v.oldest = versions{}
		maps.Copy(v.oldest, page.StateVersions)
	}
	for name, version := range page.StateVersions {
		v.latest[name] = max(v.latest[name], version)
	}
	written := func(name string, version uint32) {
		v.oldest[name], v.latest[name] = min(v.oldest[name], version), max(v.latest[name], version)
	}
	for i := range page.Actors {
		written(page.Actors[i].Type, page.Actors[i].StateVersion)
	}
	for i := range page.Turns {
		written(page.Turns[i].Type, page.Turns[i].StateVersion)
	}
}

// trouble does not stop the sink, whose turns and erasures are as true as before.
func (v *stateVersions) trouble(sink string) error {
	for _, name := range slices.Sorted(maps.Keys(v.latest)) {
		if had, has := v.oldest.of(name), v.latest.of(name); had < has {
			return fmt.Errorf("a Migrate has brought the state of %s to version %d, and the sink may hold states of version %d; once the deploy is over, stop the sink and run: keelhaul-connect refill FILE %s", name, has, had, sink)
		}
	}
	return nil
}
