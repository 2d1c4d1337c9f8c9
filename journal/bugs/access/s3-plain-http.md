# s3-plain-http: a bucket URL without TLS was accepted silently

Found by an independent model-run review of the code against the docs, which name only `https`.

Cause: `ParseS3Url` accepts `http://` for tests and local proxies, and nothing told that apart from a remote server. A session token then travelled in clear.

Fix: `storage-class add` and `set` refuse an `http://` URL whose host is not loopback, unless `--allow-http` is given. A class that already has such a URL keeps working.

Cost: A script that adds such a class needs the option.

Tests: `test_url_without_tls_needs_an_option`, `S3SettingsTest.OnlyHttpBeyondLoopbackIsSentInClear`.
