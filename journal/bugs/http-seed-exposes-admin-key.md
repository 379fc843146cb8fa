# Bug: a node with TLS sent its derived admin key to an `http://` seed

Found by an independent tester of the operator's tools (a model).

**Cause.** Only `--advertise-url` had its scheme checked, and the client adds its key for any scheme.

**Fix.** With a certificate and without `--allow-plaintext`, a node refuses such a seed, also in a reloaded file, and opens no client connection to any `http` URL.

The same mistake was in the Python and Rust clients and in `tidegate status`: given only `https` URLs, as of a TLS proxy, they sent the API key to the `http` URLs that the
nodes advertise. They now skip those, as the TypeScript client does.

**Test.** A case of `errors_name_the_setting_and_never_a_secret`, and `client_of_https_urls_uses_no_advertised_http_url` in both languages, failed before the fix.

**Later.** A tester of the fix (a model) showed that `bench --protocol http` still used the index nodes' `http` URLs. It now skips them too.
