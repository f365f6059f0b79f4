package checker

import (
	"slices"
	"time"
)

// checkDisks looks at the nodes that came back with less than they had
// promised to keep. Votes cannot be seen from outside, but their harm can: an
// answer from before the loss that the journal no longer bears out. The node's
// own answers must be current, and the cluster whole again in good time.
func checkDisks(x *index, v *Verdict) {
	var latest time.Duration
	back := map[string]time.Duration{} // when each node first returned so
	for _, f := range x.Faults {
		if !f.LostDisk {
			continue
		}
		latest = max(latest, f.End)
		for _, node := range f.Nodes {
			if first, ok := back[node]; !ok || f.End < first {
				back[node] = f.End
			}
		}
		wait := x.unexcused(f.End, f.Whole)
		v.WorstMs = max(v.WorstMs, wait.Milliseconds())
		if wait > ResumeWithin+f.Slack {
			v.violate("cluster", "%v came back at %v after %s, and %v later the cluster was not whole", f.Nodes, f.End, f.Kind, wait)
		}
	}
	if len(back) == 0 {
		return
	}

	for _, a := range x.actors {
		for _, m := range a.messages {
			for _, s := range m.attempts {
				if s.Served() && s.Return < latest && !a.bearsOutSend(s) {
					v.violate(a.name, "%q, answered at %v, did not outlive the loss of a disk", m.id, s.Return)
				}
			}
		}
		ops := slices.DeleteFunc(a.operations(), func(op operation) bool {
			since, ok := back[op.Node]
			return !ok || op.Return < since
		})
		v.Checked += len(ops)
		for op, newer := range a.overtaken(ops) {
			v.violate(a.name, "%s had not caught up at %v: it showed position %d, after %d was shown", op.Node, op.Call, op.Position, newer.Position)
		}
	}
}
