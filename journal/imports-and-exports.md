# Imports and exports run in the client

An upload begins with the size and the digest of its content, which is what lets it resume and lets a name be immutable. A source has to supply both first.

| Source | Option | Outcome |
| --- | --- | --- |
| One object | A temporary file | Not chosen. A scene of 10 GB would need that much local disk. |
| | The library's `ReadAt` | Not built. Its source sends a request for each call, and the digest is computed in calls of 32 KiB. |
| | One response for consecutive reads, pinned by its ETag | Chosen. It needs no disk, and reads the object twice. |
| A prefix, an image, a pipe | A temporary file | Chosen. A pipe cannot be read again, and the size of an archive is known only once it is written. |

An export first asks a holder for the digest alone. It skips an object that has that digest, and withholds the last bytes of content that does not match, so no damaged object appears.

The client is `minio-go`, with only the providers for variables and the credentials file. The provider for instance roles would make every import without credentials wait for a metadata address.
The binary grew from 68 to 72 MB, other changes of that hour included. The tests run against MinIO and the reference registry. Transfer rates are not measured, and Amazon's service was not tried.
