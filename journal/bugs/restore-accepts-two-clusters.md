# Bug: `restore --replace` accepted URLs of two clusters

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** With one URL of a scratch cluster and then two of production, it replaced production's rows and
exited with 0.

**Cause:** `import`, `export`, `backup`, `restore` and `rebuild` connected like an application, which selects the
cluster of most URLs.

**Fix:** Given several URLs, they ask each for its cluster, apply the check of the other commands, and stay bound to
that cluster.

**Test:** `data_commands_refuse_urls_of_two_clusters`.

**Cost:** A silent node in a list of URLs delays these commands by 3 s.
