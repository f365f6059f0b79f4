# Settings from Amazon's library, and a probe of conditional writes

## The problem

A backup read AWS's files itself, and through minio-go. Against mock servers, with Amazon's command as the control:

- a profile's `endpoint_url` was ignored, so data meant for a private store would have gone to Amazon;
- `role_arn` was ignored, and the backup ran as the machine's role;
- two racing backups both succeeded on a store that ignores `If-None-Match`, and one manifest replaced the other.

## Options

| Option | Verdict |
| --- | --- |
| Read the two settings too | No. `services` sections, chained roles and logins would be next. |
| `aws-sdk-go-v2/config` for settings and credentials, with minio-go behind it | **Chosen.** The endpoint is the one that Amazon's S3 client would use. |
| Amazon's S3 client for the requests too | Not tried. It would reopen the checks of stalls and of proxies' answers. |

Without a region Amazon's library cannot assume a role, while minio-go asks the bucket for it. So the default is `aws-global`, which minio-go is not told.

To look before writing the manifest only narrows the race, and that look is gone. Each backup now first creates one file twice, and is refused
unless the store refuses the second. The file stays, since a backup has no right to delete. Stores without conditional writes lose direct backups, and can still be restored from.
Google Cloud Storage documents the condition for reads only, and is likely among them. No real cloud was tried.
