package pairs

import "testing"

func TestBugOmittedTextBecomesYearOne(t *testing.T) { replay(t, 152355) }
