# `outcome: != approved` counted the approvals

**Found by** the test of files and settings as people type them.

**How it showed.** The file was "valid". After one approval and nine declines, five ways to write that with `!` all read `ok` 1.

**Cause.** YAML takes a word that begins with `!` for a tag, and we never looked at tags. It also joins a block list with a stray indent into one value, and keeps a line end after `>`.

**Fix.** All three are refused anywhere in the file, with the line. The parser drops a lone `!`, so we look at the text where the node starts.

| refused | why no working file has it |
| --- | --- |
| A tag other than YAML's own, such as `!!str` | No tag ever had an effect |
| A value without quotes that spans lines, and has a dash after a space | It is a list gone wrong, unless a label with such a dash is wrapped without quotes |
| A value after `>` or a bar that ends in a line end | It matched only a label that ends so |

**What stays.** `outcome: not approved` can't be told from a label such as `not present`.

**Cost.** A node doesn't start with such a file until it is mended. Stored definitions aren't parsed.

**Test.** `featurefile.ALabelThatIsASlipNeedsQuotes`.
