package ident

import "testing"

// outlineOf takes the terms of consecutive entries, as digits.
func outlineOf(first uint64, terms string) (o Outline) {
	for i, term := range terms {
		o = o.Add(Entry{first + uint64(i), uint64(term - '0')})
	}
	return o
}

func TestWhichLogContinuesAnother(t *testing.T) {
	ahead := outlineOf(10, "2224455") // entries 10 to 16
	for name, c := range map[string]struct {
		behind           Outline
		committed, joint uint64 // zero if there is no joint
	}{
		"a prefix":                               {outlineOf(11, "224"), 12, 12},
		"it ends where the other begins":         {outlineOf(8, "122"), 8, 10},
		"it ends before":                         {outlineOf(8, "12"), 8, 0},
		"its last entries were overwritten":      {outlineOf(11, "2233333333"), 12, 12},
		"so were all that the other reaches":     {outlineOf(8, "1111"), 8, 0},
		"it has committed what the other lacks":  {outlineOf(11, "223"), 13, 0},
		"it is level":                            {outlineOf(14, "455"), 14, 0},
		"it is shorter, but from a later leader": {outlineOf(11, "226"), 11, 0},
		"nothing is known of it":                 {nil, 12, 0},
	} {
		if joint, ok := ahead.Continues(c.behind, c.committed); ok != (c.joint != 0) || ok && joint != c.joint {
			t.Errorf("%s: the joint is %d, %v", name, joint, ok)
		}
	}
}
