package actor

import (
	"fmt"
	"time"
)

// ShortenRetention has the type's history keep its turns' bodies, reasons and results for a shorter time than the cluster's retention.
//
//	var Customers = actor.Define("customer", actor.ShortenRetention[Customer](24*time.Hour), ...)
//
// They go a seventh of the cluster's retention at a time, so by default up to 30 hours late. The turns then look
// as after [Turn.Erase], in the feed too. The state stays, and so do ids with their replies.
// No type can keep its history for longer than the cluster does.
func ShortenRetention[S any](d time.Duration) Part[S] {
	return Part[S]{func(k *kind[S]) error { return setPeriod(&k.keeping.Bodies, d, "ShortenRetention") }}
}

// KeepIDsAfterEnd has an actor's ids forgotten once it has stayed ended for so long, and for the cluster's retention at least.
// Any turn after its [Turn.End] or its erasure cancels that. Without this line they are kept for good.
//
// A message that is repeated after that time is applied again, to the zero state. So choose
// a time that no redelivery or replay can outlast.
func KeepIDsAfterEnd[S any](d time.Duration) Part[S] {
	return Part[S]{func(k *kind[S]) error { return setPeriod(&k.keeping.IDsAfterEnd, d, "KeepIDsAfterEnd") }}
}

func setPeriod(period *time.Duration, d time.Duration, part string) error {
	if *period != 0 {
		return fmt.Errorf("it has actor.%s twice: drop one", part)
	} else if d < time.Second {
		return fmt.Errorf("actor.%s takes a second or more, such as 24*time.Hour, and not %v", part, d)
	}
	*period = d
	return nil
}
