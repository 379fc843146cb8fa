# Following the manual as a new operator

An independent tester (a model) followed the guides of 0.4.0 on real processes with TLS and API keys.

| Area | What ran | Result |
|---|---|---|
| Keys | A scoped key with searches by vector, id, text and group, `get`, `count`, `scan`, writes, `export`, `backup`, `import`, `restore` and `/metrics` | No row of the other tenant was reached. A revoked key failed on three nodes after 0.6 s. |
| Backups | Full, incremental, piped, and killed and resumed, to files and to SeaweedFS | Each restored collection equaled its source. |
| Bad chains | Ten: missing, repeated, foreign, damaged and truncated increments | All were refused, and the cluster kept no collection. |
| Members | Beside a writer: an upgrade from 0.3.0, a renewed certificate, a replacement, growth to five and back, a lost disk, a new key | 1,417 writes, none failed or lost |
| Recovery | A new authority, the replacement of a dead node, and `proceed-without` | All rows remained. |
| Kubernetes | The tests that run the manifests' commands and probes as processes | They passed. No container engine ran. |
| Status page | Chromium with a read key, at 2,001 collections | It pages, and fetches 60 KB a refresh. |

Two known defects were fixed: a [scope's refusal](../../bugs/scope-refusal-reported-as-unknown.md), and commands under [slow name lookups](../../bugs/slow-dns-blocks-peer-connections.md).
The trial found no new one, but three behaviors that the guides did not mention:

- A `member add` directly after an edit of the seeds is refused, because the nodes reread them only every second.
- `backup --base` accepts a damaged or truncated base. Verifying it would read the whole base for each increment, so `restore --dry-run` remains the check.
- A scoped key's backup has only its rows, and the file does not record that.
