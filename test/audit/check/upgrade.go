package check

import (
	"strings"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// releaseAt is what a node ran at some time.
func (f *facts) releaseAt(node string, at record.Time) (release record.Release) {
	for _, e := range f.of[record.Deploy] {
		if e.Node == node && e.Start.Ms() <= at.Ms() {
			release = *e.Release
		}
	}
	return release
}

// lastLeft is when the last node stopped running a release of some sort, or 0 if none did.
func (f *facts) lastLeft(sort func(record.Release) bool) (at record.Time) {
	was := map[string]bool{}
	for _, e := range f.of[record.Deploy] {
		if was[e.Node] && !sort(*e.Release) {
			at = e.Start
		}
		was[e.Node] = sort(*e.Release)
	}
	return at
}

// upgraded is when the last node got the new program.
func (f *facts) upgraded() record.Time {
	return f.lastLeft(func(r record.Release) bool { return r.Program == 1 })
}

// upgrade: old code never takes a turn of an actor that new code has written, and
// the cluster's version never falls.
// That nothing is lost meanwhile is for the other checks.
func upgrade(j *judge) {
	if len(j.of[record.Deploy]) == 0 {
		return
	}
	newest, versions := map[string]int{}, map[string]int{}
	for s := range j.steps {
		if strings.HasPrefix(s.Actor, "tally/") {
			program := j.releaseAt(s.Node, s.Time()).Program
			j.that(program >= newest[s.Actor], "old code wrote over newer state", s)
			newest[s.Actor] = max(newest[s.Actor], program)
		}
	}
	for _, e := range j.of[record.Status] {
		if e.View != nil && e.View.Version > 0 {
			j.that(e.View.Version >= versions[e.Node], "the version fell", e)
			versions[e.Node] = e.View.Version
		}
	}
}
