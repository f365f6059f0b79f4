package schema

// fewKinds is as many kinds as the elements of one list are likely to be of. A member that
// has had more values than this is taken for data, which does not decide what else is read.
const fewKinds = 64

// neighbour is a member of one of the objects on a path.
type neighbour struct {
	depth int
	name  string
	size  bool // it stands for the number of that object's members
}

// surroundings returns all that may tell an unmarshaler what kind of thing a member is in: the values
// beside it, and beside what it lies in. The pattern is its path, without indexes and the keys of large maps.
func surroundings(value any, member path) (pattern string, around map[neighbour]any) {
	var names path
	around = map[neighbour]any{}
	for depth, step := range member {
		if object, named := value.(map[string]any); named && len(object) <= fewMembers {
			names, around[neighbour{depth: depth, size: true}] = append(names, step), len(object)
			for name, other := range object {
				switch other.(type) {
				case []any, map[string]any:
					other = nil
				}
				around[neighbour{depth: depth, name: name}] = other
			}
		} else if named && depth == len(member)-1 {
			names = append(names, step)
		} else {
			names = append(names, nil)
		}
		value = path{step}.of(value)
	}
	return names.key(), around
}

// cases are the values that each neighbour of a member has had.
type cases map[neighbour]map[any]bool

// cover reports whether each neighbour has had its value before, or so many others.
func (c cases) cover(around map[neighbour]any, many int) bool {
	for n, value := range around {
		if len(c[n]) < many && !c[n][value] {
			return false
		}
	}
	return c != nil
}

func (c cases) with(around map[neighbour]any) cases {
	if c == nil {
		c = cases{}
	}
	for n, value := range around {
		if c[n] == nil {
			c[n] = map[any]bool{}
		}
		c[n][value] = true
	}
	return c
}
