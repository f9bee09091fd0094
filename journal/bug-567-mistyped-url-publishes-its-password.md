# Bug 567: a mistyped PostgreSQL URL publishes its password

The stress tester wrote `/billing;password=...`, `/billing&password=...` and `?user=billing?password=...`. The text became the name of the database or the user,
which the server's error repeated in the status, the log and the store. A refusal also quoted the part of a password after an `&`.

Hiding known passwords in messages would not help, since the mistyped one is not known as such. Any wrong separator leaves an `=` inside a name or a value, so the
URL is refused for that, without being quoted. The same refusal keeps `?user=a?sslmode=require` from dropping its protection. An unknown parameter is named only
if the URL has no password, and the check for literal secrets accepts any separator.

The cost is that a real `=` must be written as `%3D`. Test: `test_mistyped_url_publishes_no_password`.
