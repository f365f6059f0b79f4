package replication

import "slices"

// successor is what a leader knows of a voter to which it might hand over.
type successor struct {
	Replica
	keepsUp    bool // it could serve at once
	responsive bool
	putOff     bool // see [offer]
	degraded   bool // it has lately said so itself
	late       bool // as its leader sees it
	starved    bool
}

// successors choose a transferee. They are in the order of preference, and each choice is nil if none will do.
type successors []successor

func (ss successors) first(match func(successor) bool) *successor {
	if i := slices.IndexFunc(ss, match); i >= 0 {
		return &ss[i]
	}
	return nil
}

// ready is for a leader that could go on, and gains only if the other serves at once.
func (ss successors) ready() *successor {
	return ss.first(func(s successor) bool { return s.keepsUp })
}

// betterLinked passes over those with the leader's own trouble.
func (ss successors) betterLinked() *successor {
	return ss.first(func(s successor) bool { return s.keepsUp && !s.late && !s.starved && !s.putOff })
}

// forResigning is one that keeps up, or failing that one that answers. Of each kind, those that are put off come last.
func (ss successors) forResigning() *successor {
	for _, match := range []func(successor) bool{
		func(s successor) bool { return s.keepsUp && !s.putOff },
		func(s successor) bool { return s.keepsUp },
		func(s successor) bool { return s.responsive && !s.putOff },
		func(s successor) bool { return s.responsive },
	} {
		if s := ss.first(match); s != nil {
			return s
		}
	}
	return nil
}

// forSteppingAside takes one that is degraded or put off only as the last resort. It might hand the shard straight back.
func (ss successors) forSteppingAside() *successor {
	sound := slices.DeleteFunc(slices.Clone(ss), func(s successor) bool { return s.degraded || s.putOff })
	if s := sound.forResigning(); s != nil {
		return s
	}
	return ss.forResigning()
}
