package gate

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

// JSON leaves out zeros, and each side reads what is left out as its own zero. Neither a body nor a reply says which
// release wrote it, and a repeat gets its first reply however old that is. So what clients omit must keep its meaning:
//
//   - An enum that a message or a reply may leave out keeps the name of its 0.
//   - A reply may gain fields, or lose some, but not both. The one might hold what the other did.
//
// Both rules are symmetric, so all the recorded forms of a place suit each other, and a rollback is always admitted.

// ClientsVersion is the cluster version from which a cluster's record has [Record.Clients].
const ClientsVersion = 13

// ClientForm is the JSON of a message that clients may send, or of its reply.
type ClientForm struct {
	Place Place `json:"place"` // an actor type's name, then "body" or "reply", and the message's
	// These are as in an [Entry].
	Called string `json:"name,omitempty"`
	Build  string `json:"build,omitempty"`
	Fields string `json:"fields,omitempty"`
	members.Form

	// These are only in a [Release].
	isReply bool
	earlier []members.Form // that the message is converted from
}

// Name is as [Entry.Name].
func (f ClientForm) Name() string {
	text, _ := json.Marshal(f.Form) // it has only names and numbers
	sum := sha256.Sum256(text)
	return string(f.Place) + "@" + hex.EncodeToString(sum[:4])
}

func clientFormsOf(t *app.Type, message, build string) []ClientForm {
	h := t.Handlers[message]
	if !h.Open {
		return nil
	}
	body := ClientForm{Place: PlaceOf(t.Name, "body/"+message), Build: build, Form: members.FormOf(h.Message)}
	for _, earlier := range h.EarlierForms {
		body.earlier = append(body.earlier, members.FormOf(earlier))
	}
	if h.Reply == nil {
		return []ClientForm{body}
	}
	reply := ClientForm{Place: PlaceOf(t.Name, "reply/"+message), Build: build, Form: members.FormOf(h.Reply), isReply: true}
	return []ClientForm{body, reply}
}

func (r Record) formsAt(p Place) (forms []ClientForm) {
	for _, f := range r.Clients {
		if f.Place == p {
			forms = append(forms, f)
		}
	}
	return forms
}

func (r Record) hasForm(own ClientForm) bool {
	name := own.Name()
	return slices.ContainsFunc(r.formsAt(own.Place), func(f ClientForm) bool { return f.Name() == name })
}

func (r Record) lackedForms(release Release) (lacked []ClientForm) {
	for _, e := range release {
		lacked = append(lacked, slices.DeleteFunc(slices.Clone(e.clients), r.hasForm)...)
	}
	return lacked
}

// knowsForms lets a release host while the record can have none, and otherwise only once its own are there to judge the next.
func (r Record) knowsForms(release Release) bool {
	return (len(r.Clients) == 0 || len(r.lackedForms(release)) == 0) && len(r.clientProblems(release)) == 0
}

// disputesReplies compares recorded forms too. Releases that ran side by side as the version rose were recorded unjudged.
func (r Record) disputesReplies(release Release) bool {
	for _, e := range release {
		for _, own := range e.clients {
			renumbers := func(recorded ClientForm) bool { return own.Renumbers(recorded.Form) != nil }
			if own.isReply && slices.ContainsFunc(r.formsAt(own.Place), renumbers) {
				return true
			}
		}
	}
	return false
}

func (r Record) clientProblems(release Release) (problems []Problem) {
	for _, e := range release {
		for _, own := range e.clients {
			forms, isRecorded := r.formsAt(own.Place), r.hasForm(own)
			if len(forms) == 0 && !own.isReply {
				problems = append(problems, r.renumberedSinceVersion12(e)...)
			}
			for _, recorded := range forms {
				why := own.misconversion(recorded)
				if !isRecorded {
					why = cmp.Or(own.misreading(recorded), why)
				}
				if why != "" {
					problems = append(problems, Problem{recorded.Name(), recorded.Build, why, true})
				}
			}
		}
	}
	return problems
}

// misreading says how one side would misread the other, if either could.
func (f ClientForm) misreading(recorded ClientForm) string {
	if enum := f.Renumbers(recorded.Form); enum != nil {
		return renumbered(*enum)
	}
	lost, gained := recorded.LackedBy(f.Form), f.LackedBy(recorded.Form)
	if !f.isReply || lost == "" || gained == "" {
		return ""
	}
	return fmt.Sprintf("the reply has lost the field %q and gained %q, so a client would read a zero if its value has moved: keep the old field too", lost, gained)
}

// misconversion is [ClientForm.misreading] for the bodies that go through a conversion, since the message has lost a field of theirs.
func (f ClientForm) misconversion(recorded ClientForm) string {
	for _, earlier := range f.earlier {
		takesThem := recorded.LackedBy(f.Form) != "" && recorded.LackedBy(earlier) == ""
		if enum := earlier.Renumbers(recorded.Form); takesThem && enum != nil {
			return renumbered(*enum)
		}
	}
	return ""
}

// renumberedSinceVersion12 judges a message by its stored schemas, which is all that is recorded before [ClientsVersion].
// It passes an enum's 0 that has been admitted before.
func (r Record) renumberedSinceVersion12(own Entry) []Problem {
	for _, recorded := range r.at(own.Place) {
		if path, was, is := own.codec.Renumbered(recorded.Schema, r.leavesEver(own.Place)); path != "" {
			return []Problem{{recorded.Name(), recorded.Build, renumbered(members.Renumbered{Field: path[1:], Was: was, Is: is}), true}}
		}
	}
	return nil
}

func renumbered(enum members.Renumbered) string {
	return fmt.Sprintf("JSON may leave out %q when it is 0, which was %s and is now %s, so one side would take it for the other: keep that name at 0",
		enum.Field, cmp.Or(enum.Was, "without a name"), cmp.Or(enum.Is, "without a name"))
}
