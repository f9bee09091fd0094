# Bug 559: a Unicode space becomes part of a column's name

Found by the tester of public reports.

**How it showed.** U+3000 or U+200B beside a column's name made the column read NULL. Flink refuses the file.

**Cause.** The lexer took every non-ASCII character except U+00A0 for a letter, also a full-width comma.

**Fix.** Every Unicode space separates tokens. A name consists of Unicode's identifier characters and the blocks that Flink takes for letters, without the invisible ones. Any other character is refused with its code point,
outside strings, comments and backquotes. Backquotes give a stored job its earlier name.

**Test.** `test_a_unicode_space_is_no_part_of_a_column_name` and `test_another_character_in_a_name_is_refused_with_its_code_point`.
