# An empty --type granted every type

`empty_type_grants_all`

**How it showed.** `keelhaul token add ... --type "$TYPE"`, with the variable unset, made a token for all types.

**Cause.** The flag's parser makes an empty list of it, and no list means no limit.

**Fix.** It is an error, and so is an empty name in the list. Files that hold such a name still load.

**Test.** `TestAnEmptyTypeGrantsNothing`. **Cost.** None.
