package journal

// Aside is a change to an actor's rows that is no turn. It takes no position and
// leaves no history, because no handler has run: a message is parked, say, or a
// call must be tried again. It is fenced and ordered just as a turn is.
type Aside func(*Draft) error

// PrepareAside is [Actor.Prepare] for an aside.
func (a *Actor) PrepareAside(change Aside) (*Draft, error) {
	// If this is lost, the next turn must be rejected too. Its position cannot show
	// that, since an aside takes none. So the aside takes a new activation number,
	// which the next turn says that it follows.
	d := a.draft(a.position, a.s.activations.Add(1))
	d.state, d.turn.Aside, d.turn.KeepsState = a.state, true, true
	err := change(d)
	// That number is in the head, with the state, which an aside that comes again and again would write each time.
	// So with a large state the shard counts the entry instead, and rejects all later ones if it is lost.
	if d.turn.KeepsState && len(a.state.Data) >= minDeltaState && !a.names.grown {
		d.turn.Headless, d.turn.Activation = true, a.follows
	}
	return d.finish(err)
}

// Drop consumes mail without a turn. It is for an answer that came too late, and for mail that was found to be a repeat.
func Drop(p Piece, parked bool) Aside {
	return func(d *Draft) error { return d.receive(p, 0, parked) }
}
