package pairs

import "testing"

func TestBugNilElementIsReadAsZero(t *testing.T) { replay(t, 1010491, 1012063) }

func TestBugOmittedTextBecomesYearOne(t *testing.T) { replay(t, 152355) }

// Beneath JSON methods, an omitzero struct that is read as its zero is not written again. That must not pass for a member
// that the type has no field for, nor hide one within it.
func TestBugZeroStructIsRefused(t *testing.T) { replay(t, 2267, 2985, 21364, 23612, 24506, 25818) }
