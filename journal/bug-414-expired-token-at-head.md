# Bug 414: an S3 token that expired at a HEAD request failed the job

**Cause.** The client classifies errors by the code in the response's body, and a response to HEAD has none. Status 400 without `ExpiredToken` counted as permanent, and
so would status 403 without `RequestTimeTooSkewed`.

| Option | Outcome |
|---|---|
| Take every 400 of a HEAD for an expired token | Not built. It guesses, retries permanent errors for ever, and misses the wrong clock. |
| Replace HEAD by a GET of one byte | Not built. An empty object answers that with status 416, which need not carry the writer's id. |
| After a 400 or 403 of a HEAD, get the code from such a GET | Chosen. It costs a request only after an error, and one classification serves all methods. |

**Test.** `test_token_that_expires_at_a_head_request_is_replaced`. Its proxy rejects the old token from then on, so a retry without new credentials fails too.
