package placement

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// onMachines makes a node on each of those machines.
func onMachines(machines ...int) (members []Member) {
	for i, machine := range machines {
		m := node(i + 1)
		m.Machine, m.Zone = fmt.Sprint("m", machine), ""
		members = append(members, m)
	}
	return members
}

// Whatever the step and the cut, a side that goes by the roster before it and a side that goes by the one after are not both quorums.
func TestNoStepOfTheRosterLeavesTwoQuorums(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		machines := rapid.SliceOfN(rapid.IntRange(1, 4), 4, 9).Draw(t, "machines")
		members := onMachines(machines...)
		newcomer := members[len(members)-1]
		before := found(t, members[:len(members)-1], Charter{Shards: 1})
		old := rapid.SampledFrom(before.Members).Draw(t, "old")

		rows, subject := Rows{Members: []Member{old.in(Retired)}}, old.ID
		if step := rapid.SampledFrom([]string{"retire", "admit", "replace"}).Draw(t, "step"); step != "retire" {
			if step == "replace" {
				newcomer.Name = old.Name
			}
			var err error
			if rows, err = before.Admit(newcomer, func(n ident.Node) bool { return n != old.ID }); err != nil {
				t.Fatal(err)
			}
			subject = newcomer.ID
		}
		rows.Settings = new(before.Settings)
		rows.Settings.Changing = subject
		after := before.With(2, rows.Stamped(2))
		rows.Settings.Changing = 0
		settled := after.With(3, Rows{Settings: rows.Settings})

		for cut := range 1 << len(members) {
			this := func(n ident.Node) bool {
				return cut>>slices.IndexFunc(members, func(m Member) bool { return m.ID == n })&1 == 1
			}
			other := func(n ident.Node) bool { return !this(n) }
			if before.Quorum(this) && after.Quorum(other) {
				t.Fatalf("cut %b has a quorum of the old roster, and one of the new", cut)
			}
			if (after.Quorum(this) || settled.Quorum(this)) && settled.Quorum(other) {
				t.Fatalf("cut %b has two quorums of the new roster", cut)
			}
		}
	})
}

func TestOnlyAMachineWithHalfOfTheNodesIsIndispensable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := found(t, onMachines(rapid.SliceOfN(rapid.IntRange(1, 4), 1, 10).Draw(t, "machines")...), Charter{})
		exposure, sizes := table.Exposure(func(ident.Node) bool { return true }), table.domains(machineOf)
		for s := range table.Groups {
			if exposure.Misplaced(s) {
				t.Fatalf("%v is misplaced for good", s)
			}
		}
		for machine, size := range sizes {
			if want := len(sizes) >= 3 && 2*size >= len(table.Members); want != (exposure.Machine() == machine) {
				t.Fatalf("of %v, %q is called indispensable", sizes, exposure.Machine())
			}
			if len(sizes) < 3 || exposure.Machine() != "" {
				continue
			}
			left := func(n ident.Node) bool { return table.Member(n).Machine != machine }
			for s := range table.Groups {
				if !s.Quorate(left) || !table.Quorum(left) {
					t.Fatalf("of %v, the loss of %s stops %v", sizes, machine, s)
				}
			}
		}
	})
}

func TestOneOfTwoZonesIsIndispensable(t *testing.T) {
	if found(t, nodes(4, 2), Charter{}).Exposure(func(ident.Node) bool { return true }).Zone() == "" {
		t.Error("no zone is named")
	}
}
