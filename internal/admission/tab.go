package admission

// tabLimit is how much a tab keeps from its budget. Claims on different tabs do not see each other until then.
const tabLimit = 64 << 10

// Tab gathers many small changes to a budget, and makes them at once. All processors share the
// counts of a budget and of a holder, so each change of those is a miss of the cache.
//
// It is for one goroutine at a time, which ends with [Tab.Settle].
type Tab struct {
	Budget *Budget
	bytes  int
	holder *Holder
	held   int // of those bytes
}

// Fits is [Budget.Fits], for a holder that counts as having at least so much.
func (t *Tab) Fits(class Class, h *Holder, atLeast, n int) bool {
	t.turnTo(h)
	return t.Budget.fitsBeside(t.bytes, class, max(h.weightWith(t.held), atLeast), n)
}

// Claim returns a claim of n bytes, whether they fit or not.
func (t *Tab) Claim(h *Holder, n int) Claim {
	c := t.Budget.Claim(h)
	c.bytes = c.counted(n)
	t.turnTo(h)
	t.held += c.bytes
	t.Add(c.bytes)
	return c
}

// Release gives back all of a claim from [Tab.Claim].
func (t *Tab) Release(c *Claim) {
	t.turnTo(c.holder)
	t.held -= c.bytes
	t.Add(-c.bytes)
	c.bytes = 0
}

// Add counts bytes that have no holder, or with a negative number gives them back.
func (t *Tab) Add(n int) {
	if t.bytes += n; t.bytes > tabLimit {
		t.Settle()
	}
}

// Settle makes the changes.
func (t *Tab) Settle() {
	if t.turnTo(nil); t.bytes > 0 {
		t.Budget.Force(t.bytes)
	} else {
		t.Budget.Release(-t.bytes)
	}
	t.bytes = 0
}

func (t *Tab) turnTo(h *Holder) {
	if h != t.holder {
		t.holder.add(t.held)
		t.holder, t.held = h, 0
	}
}
