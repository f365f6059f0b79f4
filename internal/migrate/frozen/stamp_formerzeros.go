package frozen

// A pointer reads an omitted zero as nil, as a program that turns an int into a *int expects. Were that saved as a nil like any other, then by
// rule 3 of the [rules] the release that wrote the zero could never read it again. So the stamp lists the fields in which each
// omitted nil has only taken the place of an omitted zero. The list has the form of that in stamp_unset.go.

// omitsZeroOf reports whether a field is such as a pointer's former zero may have been in.
func (f *slot) omitsZeroOf(pointer *slot) bool { return f.omits && f.kind == pointer.pointee().kind }
