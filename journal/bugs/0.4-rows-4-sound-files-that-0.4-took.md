# Four sound files that 0.4 took were refused

**Found by** the test of the fixes to imports. Each message said what to do.

| file | cause | outcome |
| --- | --- | --- |
| `m` and `f`, sorted, or with a part of only `f` | Only two batches were searched for another value | [Fixed](0.4-rows-3-t-and-f-beside-true-load-as-letters.md), with its test |
| Random tokens to erase, some of which end in `bin` | They have the bytes of joined lists | [Still refused](0.4-rows-2-joined-erase-list-leaves-no-tombstone.md), but one option now passes all the lines |
| A label that a YAML writer wrapped at a space | It has the bytes of a list that lacks a comma | Still refused until it is quoted. Going by the line's length would be one more guess, and a wrong one counts 0 |
