# Bug 565: an empty `sslmode` disables TLS

The tester of the leads wrote `ssl=true&sslmode=${env:NAME}` with an empty variable, and all rows were written without TLS. libpq takes an empty value for
its default, `prefer`. An empty `sslmode` is now refused, and so are `gssEncMode` and `channelBinding`, which have the same kind of default.

Test: `test_empty_protection_parameter_is_refused`.
