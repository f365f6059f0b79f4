package quarantine

import (
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A call that passes its rehearsal may still end the node. Its crash may need what only a node has loaded. Or it
// is a stray crash, which is no one call's: it takes two at once, or comes from a goroutine that was left behind.
// Such code cannot take its turns in the sandbox, where they might be wrong. So its calls are held.

// longestDoubt bounds the hold of a call whose deaths may have been kills. One that waits for a slow
// service is running at every kill of its host, and must not pay for those with days.
const longestDoubt = probation * growth * growth

// holds says why a call may not run in the node although it has not crashed a sandbox, or is nil.
func (s *suspects) holds(id callID, now time.Time) *sandbox.Failure {
	deaths := s.unexplained(s.calls[id.call])
	crashes := streak(blamedOn(s.unexplained(s.crashes[id.code]), callID{code: id.code}))
	relapses := streak(s.relapses(id.code))
	switch own := blamedOn(deaths, id); {
	case s.bearsAny(own): // one is enough, since the news of a second may come only after a third
		f := sandbox.Failuref(sandbox.Crashed, "it has crashed a node, and no sandbox has shown why; it is not run again until this node has been restarted")
		f.Stack = "Go's report of the crash is in the log of each node that died."
		return f
	case serving(deaths, refuseDeaths, now) && age(deaths[0], now) < longestDoubt && s.bearsAny(deaths):
		return sandbox.Failuref(sandbox.Held, "it was running at %d deaths of a node, and is held for now", len(deaths))
	case serving(crashes, refuseDeaths, now) && s.bearsAny(crashes):
		return sandbox.Failuref(sandbox.Held, "its code has crashed %d nodes, and no sandbox has shown why; it is held for now", len(crashes))
	case s.strayProof(id.code) != nil && s.onProbation(id.code):
		return sandbox.Failuref(sandbox.Held, "its code crashes a sandbox by two calls at once, or by a goroutine that it leaves behind, and is held until that stops")
	case serving(relapses, refuseDeaths, now) && s.bearsAny(relapses):
		return sandbox.Failuref(sandbox.Held, "its code crashes a sandbox long after a call, has since crashed %d nodes, and is held for now", len(relapses))
	case s.breakers[id.code].stops(id):
		return sandbox.Failuref(sandbox.Held, "%d calls of its code have never returned, and it is held until one does", s.abandoned[id.code])
	}
	return nil
}

// begin notes the start of a process. A rehearsal cannot show that what it never saw has been mended, so a
// deploy must end a hold. After an orderly end, therefore, the code gets another chance, which may cost a death.
func (s *suspects) begin(now time.Time, died bool) {
	if died {
		now = now.Add(-recently)
	}
	s.sinceMs = now.UnixMilli()
}

// bears reports whether a death, or a proof, may be of the code that this process has.
func (s *suspects) bears(d *pb.Death) bool { return d.TimeMs >= s.sinceMs }

// bearsAny reports whether a hold for some deaths falls on this process. It does not if all were of other
// executables: this one may be the fix, or have never had the bug. If it has, one death of its own makes
// all of them count. Each is looked at, or two bad releases would take turns to hide the other's.
func (s *suspects) bearsAny(deaths []*pb.Death) bool {
	return slices.ContainsFunc(deaths, func(d *pb.Death) bool {
		return s.bears(d) && (d.Executable == s.executable || d.Executable == 0 || s.executable == 0)
	})
}

// unexplained leaves out proofs, and the deaths whose culprit a rehearsal has found.
func (s *suspects) unexplained(deaths []*pb.Death) (left []*pb.Death) {
	for _, d := range deaths {
		if !d.Proven && !s.explained[d] {
			left = append(left, d)
		}
	}
	return left
}

// explains reports whether a proof accounts for a death. Only the latest proof against some code is
// kept, so it may name another call. And a death is dated by the restart, which the proof may precede.
func explains(proof, d *pb.Death) bool {
	if !proof.Proven || len(proof.Calls) != 1 || proof.Calls[0] == 0 {
		return false
	}
	codes, calls := d.Codes, d.Calls
	if _, known := culprit(d); known {
		codes, calls = codes[:1], calls[:1]
	}
	for i, call := range calls {
		// A code's own id in place of a call says only that it had run at some time: see [recorder.noteCode].
		if call == proof.Calls[0] || proof.TimeMs >= d.TimeMs && codes[i] == proof.Codes[0] && call != codes[i] {
			return true
		}
	}
	return false
}

// streak returns the newest deaths, as far as each came within an hour of the term that those before it had earned.
// A crash now and then must not add up to a hold of a month.
func streak(deaths []*pb.Death) []*pb.Death {
	first := len(deaths) // the streak is deaths[:first]
	for i := len(deaths) - 2; i >= 0; i-- {
		if before := first - i - 1; age(deaths[i+1], time.UnixMilli(deaths[i].TimeMs)) > termAfter(before-refuseDeaths)+recently {
			first = i + 1
		}
	}
	return deaths[:first]
}

// strayID is that of the proof which names no call.
func strayID(code uint64) uint64 { return ^code }

// strayProof is nil unless some code has been shown to cause stray crashes, and may not have been mended since.
func (s *suspects) strayProof(code uint64) *pb.Death {
	crashes := s.unexplained(s.crashes[code])
	for _, d := range s.codes[code] {
		if d.Proven && d.Id == strayID(code) && (s.bears(d) || len(crashes) > 0 && s.bears(crashes[0])) {
			return d
		}
	}
	return s.alone[code]
}

// relapses are the crashes outside any call that some code has been at since its first hold for stray crashes
// could end. A goroutine that sleeps for longer than the probation lets each such hold end before it crashes.
func (s *suspects) relapses(code uint64) []*pb.Death {
	first := s.alone[code]
	if first == nil {
		return nil
	}
	return slices.DeleteFunc(s.ownerless(s.crashes[code]), func(d *pb.Death) bool { return d.TimeMs <= first.TimeMs+probation.Milliseconds() })
}

// ownerless returns the crashes that neither Go's report nor a rehearsal has traced to a call.
func (s *suspects) ownerless(deaths []*pb.Death) []*pb.Death {
	return slices.DeleteFunc(s.unexplained(deaths), func(d *pb.Death) bool {
		_, known := culprit(d)
		return known || !d.Crashed
	})
}

// allTraced reports whether some code has been at deaths, and Go's report has traced each to a call.
func (s *suspects) allTraced(code uint64) bool {
	return len(s.crashes[code]) > 0 && !slices.ContainsFunc(s.codes[code], func(d *pb.Death) bool {
		_, known := culprit(d)
		return !known && !d.Proven
	})
}

// mayStray reports whether a call may leave a goroutine behind that crashes, so that its rehearsal must wait for that.
// A read's id comes again for as long as its actor is unchanged, so what is known against that lapses.
func (s *suspects) mayStray(id callID, read bool, now time.Time) bool {
	if proof := s.strayProof(id.code); proof != nil && (age(proof, now) < recently || s.onProbation(id.code)) {
		return true
	} else if s.killed[id.code] && len(s.unexplained(s.codes[id.code])) >= 2 {
		return true // the goroutine may eat memory, for which the kernel kills
	}
	if own := s.ownerless(s.calls[id.call]); len(own) > 0 && (!read || s.bears(own[0]) && age(own[0], now) < recently) {
		return true
	}
	crashes := s.ownerless(s.crashes[id.code])
	return len(crashes) >= 2 && s.bears(crashes[0]) && s.onProbation(id.code)
}
