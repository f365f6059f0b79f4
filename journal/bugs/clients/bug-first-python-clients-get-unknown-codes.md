# The first Python clients get codes that they do not know

`first_python_clients_get_unknown_codes`.

**Who found it.** An independent tester.

**How it showed.** Those of 4401034 and d9d029f get `not_yet` and `id_unverified`, where older codes were promised. They raise a `Problem`, and do not hang.

**The cause.** A node knows an old client by headers that these do not send, so it takes them for plain HTTP.

**The fix.** None in the code, which would only serve to keep old programs running. The upgrade has a step instead, which is to give those programs a newer client first.

**Test.** None, since nothing has changed.

**Cost.** None.
