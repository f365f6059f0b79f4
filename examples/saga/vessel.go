package saga

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/actor"
)

const slots, slotCents = 2, 90_000

// Vessels give out slots.
var Vessels = actor.Define("vessel",
	actor.OnQuestion[Reserve]("reserve", actor.Internal),
	actor.On[Release]("release", actor.Internal),
)

// Vessel lists the bookings that have a slot.
type Vessel struct {
	Bookings []actor.Key[Booking] `json:"bookings"`
}

// Reserve takes a slot, and is answered with its price in cents.
type Reserve struct {
	Booking actor.Key[Booking] `json:"booking"`
}

func (m Reserve) Answer(t *actor.Turn[Vessel]) (int, error) {
	if len(t.State.Bookings) == slots {
		return 0, errors.New("the vessel is full")
	}
	t.State.Bookings = append(t.State.Bookings, m.Booking)
	return slotCents, nil
}

// Release undoes a Reserve. It does nothing for a booking without a slot, since one whose question timed out cannot know.
type Release struct {
	Booking actor.Key[Booking] `json:"booking"`
}

func (m Release) Apply(t *actor.Turn[Vessel]) error {
	t.State.Bookings = slices.DeleteFunc(t.State.Bookings, func(b actor.Key[Booking]) bool { return b == m.Booking })
	return nil
}
