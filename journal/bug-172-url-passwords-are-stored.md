# Bug 172: a cluster stores URL passwords such as 2024;Summer, and those of a user name with $

Found by the tester of the control plane's fixes.

## How it showed

`submit` accepts `'avro-confluent.url' = 'https://user:2024;Summer@host'`, and the store then holds the password as
plain text. The same holds for `user:2024?Summer`, both of which release 256570b refuses, and for `team$user:Summer`,
which it accepts too. `user:1234/abc` and `user:12,abc` are also accepted by both. `user:Summer` is refused.

## The promise

A cluster refuses a job with a literal password in a URL, and no secret appears in the store (SE4, SE5).

## The cause

`ListUrlPasswords` (`src/sql/secrets.cpp`) takes digits that are followed by `/`, `?`, `,` or `;` for a port and a path.
Its pattern for the user name excludes `$` outside `${env:NAME}`. `HideSecrets` uses the same function for the SQL that
an error quotes.

## The fix

Digits count as a port only before a path, and a user name may contain `$`. `user:1234/abc@host` still passes: it is a valid URL with
another meaning, in which `user` is the host.

## The test

`test_password_in_a_url_is_not_stored` in `tests/integration/cluster/test_control_plane_faults.py`.
