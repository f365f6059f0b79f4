package freight

import "github.com/keelhaul/keelhaul/actor"

// ByStatus finds shipments by the last code that a carrier has reported, which is empty before the first.
var ByStatus = actor.Index("status", 1, func(s Shipment) (string, bool) { return s.Status, true })
