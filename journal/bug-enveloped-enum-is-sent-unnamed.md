# An enum's 0 is sent without its name, within a marshaler's own envelope

**Who found it.** A review, as what is left of [`renumbered_enum_changes_a_clients_message`](bug-renumbered-enum-changes-a-clients-message.md). It is open, as `enveloped_enum_is_sent_unnamed`.

**How it shows.** A message has an enum under `omitempty`, in a struct that a `MarshalJSON` writes under members of its own making, as for a union. A Go client leaves its 0 out.
If the nodes' release has another name for 0, the handler gets that one.

**The cause.** The client adds a name where the JSON follows the type's fields, or is that of the one field which it wraps. Elsewhere nothing says which object is which struct.

**What was tried.** Nothing more. To try each object in turn would read the body once for each, and to refuse would stop sound clients.

**Test.** `TestBugEnvelopedEnumIsSentUnnamed` is expected to fail.
