package host

// activationOverhead is what an idle activation takes in parts of a fixed size.
const activationOverhead = 624

// idlers is the activations that have nothing to do. They are a cache, since all that they know is on the disk.
// The shard's lock guards it.
//
// Eviction gives each a second chance. An exact order of use would have every
// message write to the two neighbours of its actor in the list, and so miss the processor's cache twice more.
type idlers struct {
	first, last *activation // some may have become busy since they joined
	bytes       int64       // of those that have not
	grown       bool        // since the last eviction
}

func (c *idlers) add(a *activation) {
	a.size = activationOverhead + int32(len(a.actor.Key))
	if a.journal != nil {
		a.size += int32(a.journal.Bytes())
	}
	c.bytes, c.grown = c.bytes+int64(a.size), true
	if a.usedAgain = a.listed; !a.listed {
		c.push(a)
	}
}

func (c *idlers) remove(a *activation) { c.bytes -= int64(a.size) }

func (c *idlers) push(a *activation) {
	if a.listed = true; c.first == nil {
		c.first = a
	} else {
		c.last.nextIdle = a
	}
	c.last = a
}

// evictDownTo has activations dropped until the rest take no more than so many bytes.
func (c *idlers) evictDownTo(bytes int64) {
	for c.grown = false; c.bytes > max(bytes, 0); {
		a := c.first
		if c.first, a.nextIdle, a.listed = a.nextIdle, nil, false; c.first == nil {
			c.last = nil
		}
		switch {
		case a.phase != idle:
		case a.usedAgain:
			a.usedAgain = false
			c.push(a)
		default:
			c.remove(a)
			a.drop()
		}
	}
}
