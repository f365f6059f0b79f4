# Beneath a `MarshalJSON`, doubt fails the read

## The problem

A typed read must not give 0 for a field whose value the node keeps under another name. In plain JSON it can see which fields are absent. A `MarshalJSON` may write any members, and leave out any.

The client guessed. A field there counted only if its tag omitted it, and only if the JSON was not wholly of other names. Each exemption had been added to let some sound read pass, and three tests of `old_client_reads_zero` showed 900 cents read as 0.

## Options

| Option | Result |
| --- | --- |
| Keep the exemptions, and add more | [Three](../bugs/values/bug-marshaler-hides-an-omitted-move.md) [rounds](../bugs/values/bug-omitted-amount-with-other-go-fields-stops-reads.md) [of that](../bugs/values/bug-old-client-reads-zero.md) each left or made a case. |
| Fail whenever the two outlines differ | No added field would be free. |
| Fail whenever a member is passed over beside a zero | The same for most types, since most values have some zero. |
| **That, unless the node's type has gained a field of that name; and fail if each side has a Go field that the other lacks** | Chosen. |

The walk of the JSON now stops at a marshaler, and four entry points (`Check`, `CheckHidden`, `CheckOmitted`, `CheckReplaced`) are one. An enum beneath a marshaler must keep its 0, whatever its tag.

`test/pairs` used to pass over fields that only a marshaler writes. It now demands those too.

## Wrong guesses

- The earlier check compared the answer with what the client writes again, element by element. A marshaler that ranges over a map would then differ from itself, so a list's elements now count as one.
- Our first version asked for outlines whenever a member was passed over. An older client would have paid a request for each reply with a null list and an added field. A test of the old code caught it.
- We took a field that the client keeps as `actor.Dropped` for one that the node had gained. That failed a newer client's reads.

## Cost

- If a deploy renames a Go field beneath the same JSON, older clients' typed reads of that type fail until they are rebuilt.
- A marshaler that adds a member only on nodes loses typed reads of each value that has a zero field there. So does one that fails in clients. `Client.Read` still gives the JSON.
- A marshaler that changes what it leaves out, with the same Go fields and no new member, is not seen. That is a change of methods, as in [`gate_misses_changed_methods`](../bugs/values/bug-changed-methods-misread-their-form.md).
