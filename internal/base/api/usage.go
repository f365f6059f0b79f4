package api

// RetentionVersion is the cluster version from which the retention can be changed, and the disk's use be counted.
const RetentionVersion = 13

// Stored is some rows, and the bytes of their keys and values, on one replica and before compression.
type Stored struct {
	Rows  int64 `json:"rows"`
	Bytes int64 `json:"bytes"`
}

// Plus adds others, so many times.
func (s Stored) Plus(o Stored, times int64) Stored {
	return Stored{s.Rows + times*o.Rows, s.Bytes + times*o.Bytes}
}

// TypeUsage is what the actors of one type have stored.
type TypeUsage struct {
	States  Stored `json:"states"` // a row for each actor that has had a turn
	Items   Stored `json:"items"`  // of collections
	History Stored `json:"history"`
	IDs     Stored `json:"ids"`     // with their replies
	Pending Stored `json:"pending"` // timers, calls, the counts of mail, and parked messages
}

// Plus adds another's, so many times.
func (u TypeUsage) Plus(o TypeUsage, times int64) TypeUsage {
	return TypeUsage{
		States: u.States.Plus(o.States, times), Items: u.Items.Plus(o.Items, times),
		History: u.History.Plus(o.History, times), IDs: u.IDs.Plus(o.IDs, times), Pending: u.Pending.Plus(o.Pending, times),
	}
}

// Sum is all of it together.
func (u TypeUsage) Sum() Stored {
	return u.States.Plus(u.Items, 1).Plus(u.History, 1).Plus(u.IDs, 1).Plus(u.Pending, 1)
}

// Usage is a page of GET /v1/usage. The pages add up.
type Usage struct {
	// Types has under the empty name the rows that no key ties to a type: indexes, the feed, mail on its way, and schemas.
	Types map[string]TypeUsage `json:"types"`
	// Next is the "after" of the next page. It is empty on the last.
	Next string `json:"next,omitempty"`
}
