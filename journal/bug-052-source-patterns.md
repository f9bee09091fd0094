# Bug 52: path and topic patterns leave out input

Found by the testers of files, of the connectors and of the control plane, at commit 256570b.

## How it showed

`source.path.regex-pattern` matched no file with `\Q`, `\A` or `&&`, and `.{4}` did not match `köln`. `topic-pattern` read other topics than Flink with `&&`. The jobs succeeded. A path pattern with 3,000 nested
groups crashed each leader in turn.

## The cause

Paths used `std::regex`, which has ECMAScript's syntax, works on bytes and recurses without limit. Topics used RE2. Flink uses Java's syntax for both.

## The fix

Both options use `JavaRegex`, the engine of the REGEXP functions, which limits nesting and backtracking and refuses what it cannot translate. It refused nested classes and `&&`; they now become lookaheads, in the functions too.
`[[:alpha:]]` stays refused: it worked in both old engines and means something else in Java, so a running job would have lost topics silently. As in Flink, the path pattern also applies if `path` is one file.

## The cost

A pattern with syntax that only RE2 or ECMAScript has is refused. At first an existing job then had no way to keep its state, because both options identify its table.
Its checkpoint has only a hash of the pattern, mixed with the other location options. So the user rewrites the pattern and gives the earlier text in `scan.original-pattern`,
which takes its place in the hashes. Only a refused pattern is accepted there. Accepting any other hash at the upgrade was rejected, since it would hide a changed `topic` too.
`test_rewritten_patterns.py` resumes a store of 0.2.0 this way.

## The tests

`tests/integration/file_sources/test_source_patterns.py`, which fails at 897b4eb, and the case `expr_regexp_nested_classes`, recorded from Flink.
