# Some joined erase lists passed, and some sound ones didn't

**Found by** the test of files and Kafka.

**How it showed.** The first list had no last line end. `erase` exited 0, and left its last card. A sound list with the card `giftcard` was refused.

**Cause.** Each such file has the bytes of the other kind, and we guessed by lengths, capitals and the one cell below.

**Fix.** The command asks the cluster. It previews what only the joined reading would erase: the cell without the name, and the cells below as that field's. If that finds nothing, nothing listed is left either way.

| option | why not |
| --- | --- |
| Erase both readings | The card `gift` may be another person's |
| Refuse every such cell, unless an option vouches | One random token in 30,000 ends in `bin`, so most long lists would need the option, and it would be left on |
| Go by the preview alone | A joined list of accounts without events would be erased from cards with the same numbers |

So a cell that names another field, above possible values of that, must also be as long as both its neighbours. To be taken wrongly, a join has to meet that by chance, and have no stored identifier from that cell on.

**Cost.** A list with such a cell takes a preview longer. If the cluster has `gift`, then `giftcard` needs quotes.

**Test.** `velocity.ACellThatEndsInANameIsRefusedIfAJoinWouldEraseMore` replaces two expected failures. It also has the joins with a list of the same field, which the text alone no longer settles.

This too let some through, and [a plainer rule](0.4-rows-2-joined-erase-list-leaves-no-tombstone.md) replaced it.
