"""Input for tests of the verdicts after a cutover."""

# The session of key 1 spans a rollback at 30, and fires at the record of key 2.
FIRED_SESSION = [(27, 1), (29, 1), (32, 1), (38, 2)]
