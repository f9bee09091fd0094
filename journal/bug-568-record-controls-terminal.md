# Bug 568: a record's value controls the terminal and forges log lines

**Found by** the tester of stress and security, with a string that failed a CAST.

**Cause.** Only `status` and the tables called `MakePrintable`, which also passed C1 controls and line feeds.

**Fix.** Quoting the value in each message was rejected, since servers and libraries quote values too. The text log's formatter and the commands' errors and warnings now call `MakePrintable`. It replaces the
C1 controls too, and indents every further line, so none starts like a record of the log. JSON logs already escaped line feeds and C0 controls.

**Cost.** Two regular expressions for each logged message; not measured.

**Test.** `test_a_record_neither_controls_the_terminal_nor_forges_a_log_line`.
