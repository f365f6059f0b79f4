package placement

// Swept reports whether every value that an earlier release stored has been rewritten, or found unreadable.
//
// A forced recovery can bring old rows back. So the table records at what count of recoveries that
// was seen, and any later one takes the fact back by itself.
func (t *Table) Swept() bool { return t.SweptAt == t.SweepMark() }

// SweepMark is never zero, and rises with each forced recovery of any slice, but not with a split.
func (t *Table) SweepMark() uint64 {
	mark := uint64(1)
	for _, s := range t.Shards {
		mark += uint64(s.Range.End-s.Range.Start) * uint64(s.Epoch)
	}
	return mark
}
