package frozen

// A value that was saved before cluster version 7 has no stamp, and nor has a reply that a client reads. It is held to
// all that its JSON shows, and to its marks, as a stamped one is. In place of the [rules] it has this one guess.

// looksRenamed is for an object that has a member for which its struct has no field, and that has some number of the
// struct's required ones. A release that had only added fields would still write all of those.
func (f *fitting) looksRenamed(n *node, required int) bool {
	return required < n.required && !f.writerWasPlainStruct()
}

// writerWasPlainStruct reports whether [rules] has told a rename from an addition in the object that has just been read.
func (f *fitting) writerWasPlainStruct() bool {
	s := f.writerHere()
	return s != nil && s.pointee().kind == kindStruct && !s.pointee().code
}
