# A release without a registry

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). Its code came over. The figures are of the snapshot.

## The problem

0.1.0 needed archives, two client packages, an image and a chart, on a machine with no container daemon and no Mac. The image that our Dockerfile described had no time zones, so a handler that named one refused its messages for good.

## Choices

| Question | Chosen | Instead of (none was built) |
| --- | --- | --- |
| The tool | A small Go program in the module `tools`, which already had go-containerregistry by way of buf | GoReleaser, which would still need scripts for the clients and the chart; ko, which begins from a base image |
| What it builds | An export of the last commit | The working tree, from which keys or a stale `dist/` could get in |
| Time zones | `time/tzdata` in the runtime, so every user's program has them | Files in our image, which help no other image |
| Certificate authorities | Mozilla's, from `x509roots`, as a file in the image | The build machine's, which may hold private ones. Or fallback roots in the runtime: Go panics if a program sets its own too |
| The version | A constant, to which a test holds three manifests | A linker flag, which users' programs would lack. Or stamping the manifests, so that an install from a clone would say 0.0.0 |

## Figures

One run each, on four cores of a busy machine.

| | Time | CPU |
| --- | --- | --- |
| `make release`, with nothing cached for three of the four platforms | 7 min | 22 min |
| The same, once they are cached | 20 s | 60 s |
| Building Helm, once | 79 s | 4 min |
| The tests of `make release-check` | 25 s | |

Two builds of one commit on one machine gave the same checksums for all ten files. An archive or an image is 36 to 45 MB.

## What we had not foreseen

- npm and Helm both call their package `keelhaul-0.1.0.tgz`, so each has a suffix.
- The wheel came out readable only by its owner.
- The Dockerfile's image had no `/tmp`, which `dev` needs, and lacked the connector.
- Static programs contain their libraries, so the archives carry those licences.

The images are read back by skopeo and umoci, and not by the library that wrote them. Their nodes run under `chroot`, as the image's user. That shows that the files suffice, and nothing about Docker's networks or volumes.
