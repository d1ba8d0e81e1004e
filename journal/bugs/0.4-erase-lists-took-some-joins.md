# Erase lists still took some joined files

**Found by** following up the test of [the first fix](0.4-data-7-erase-list-run-on-header.md), with other ways to join two lists.

**How it showed.** Four kinds were read without an error, so the second list's values would have been erased from the first one's field.

| the second list | cause |
| --- | --- |
| has quotes, as has the first, which lacks a last line end | `"a""device"` is one quoted cell, and those weren't checked |
| has another separator, and a last column that is no field | The cell didn't end in a name |
| has a column that is no field | A header had to be all names |
| has IP addresses in quotes | The name `ip` counted only above a bare address |

**Fix.** `source/joins.go` looks at parsed cells, and refuses each. A cell with another separator is a header only where such cells begin, and if it has no digits, so keys like `email|5f7c` pass.

**Cost.** An identifier that is just a field's name can be erased only on the command line. That was so already in a list of one column.

**Left.** A joined header with no field's name is like any value.

**Test.** `velocity.AListThatWouldEraseOtherIdentifiersIsRefused`.
