package actor

import "github.com/keelhaul/keelhaul/internal/base/app"

// Feed gives the type a feed: other programs can then follow every turn of all its actors.
//
//	var Doors = actor.Define("door", actor.Feed[Door](), actor.On[Close]("close"))
//
// The feed has the turns from the deploy that first declares it. The cluster records that, so the
// feed goes on under a build that lacks this line. It costs each turn one more small row.
func Feed[S any]() Part[S] {
	return Part[S]{func(k *kind[S]) error {
		k.feed = true
		return nil
	}}
}

// WithFeed returns the definition with a [Feed], for a program that decides that as it starts.
func (d Definition) WithFeed() Definition {
	if compile := d.compile; compile != nil {
		d.compile = func(whole *program, parts any) (*app.Type, error) {
			t, err := compile(whole, parts)
			t.Feed = true
			return t, err
		}
	}
	return d
}
