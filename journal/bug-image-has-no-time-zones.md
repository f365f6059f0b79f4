# Image has no time zones

`image_has_no_time_zones`. Open; no fix has been tried. [Its script](../test/bugs/real/image_has_no_time_zones/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: a handler that works on the developer's machine fails in the shipped image. If it returns the error, the message is refused, which is final for its id.

Needs: deploy/Dockerfile, and a handler that calls `time.LoadLocation`.

Promise: deploy/README.md: "For your own program, change the name." No document mentions zone data.

Trigger: the program is built with the Makefile's flags, and runs in a root with only what the Dockerfile's last stage would have for it. The image itself was not built.

Seen: 3 of 3 messages get 422 "unknown time zone". Control (zones in the root): 0 of 3. By hand: `TZ=Europe/Berlin` was ignored in silence, and `doctor` said that nothing is wrong.

Cause (proved by the control): `FROM scratch`, and no `time/tzdata` in the program.

Kind: the shipped deployment lacks something that ordinary handlers use, and the lack becomes a final refusal.

Right result: named zones work in the image.

Fix to try: import `time/tzdata` in package keelhaul, or copy the zones in the Dockerfile.
