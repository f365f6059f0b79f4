package placement

import "testing"

func TestANewcomerIsOwedReplicasBeforeThePlannerAimsAtIt(t *testing.T) {
	w := newWorld(t, []Member{node(1), node(2), node(3)}, Charter{Replicas: 3})
	lost := node(3).ID
	w.absent[lost] = testGrace
	w.commit(w.table.SetState(lost, Retired, w.up))
	w.settle()
	newcomer := w.join("")
	if !w.table.Owed(newcomer) || w.table.Owed(node(1).ID) {
		t.Errorf("the newcomer is owed replicas: %v; an old member: %v", w.table.Owed(newcomer), w.table.Owed(node(1).ID))
	}
	if w.settle(); w.table.Owed(newcomer) {
		t.Error("it is still owed replicas when it has them")
	}
	if spare := w.join(""); w.table.Owed(spare) {
		t.Error("a node that no shard needs is owed replicas")
	}
}
