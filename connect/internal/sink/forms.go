package sink

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A deploy without a Migrate can change what a read shows too: a worker's state gains a field with a default, or a build
// returns that knows a field which another has only carried. Such states come with the form that they were shown in.

// stateForms are those that one part has written, and those of the node that has given the last page, by type.
type stateForms struct{ written, now map[string]string }

// mixed stands for several forms, which no program shows at once.
const mixed = "mixed"

// formMark parts a type from its form, behind a cursor.
const formMark = "~"

func (f *stateForms) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(f.written)) {
		text.WriteString(" " + name + formMark + f.written[name])
	}
	return text.String()
}

// note takes a page that is about to be written.
func (f *stateForms) note(page client.FeedPage) {
	f.now = page.StateForms
	for i := range page.Actors {
		f.add(&page.Actors[i])
	}
	for i := range page.Turns {
		f.add(&page.Turns[i].FeedActor)
	}
}

func (f *stateForms) add(a *api.FeedActor) {
	switch had := f.written[a.Type]; {
	case a.StateForm == "" || a.StateForm == had:
	case had == "":
		f.written[a.Type] = a.StateForm
	default:
		f.written[a.Type] = mixed
	}
}

func (f *stateForms) trouble(sink string) error {
	for _, name := range slices.Sorted(maps.Keys(f.written)) {
		if had, has := f.written[name], f.now[name]; had == mixed || has != "" && has != had { // an old node gives none
			return fmt.Errorf("a deploy has changed what the states of %s show, by a field with a default or one that was carried, "+
				"and the sink may hold them as they were; %s %s", name, refillAdvice, sink)
		}
	}
	return nil
}
