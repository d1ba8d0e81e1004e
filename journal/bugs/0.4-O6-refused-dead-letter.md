# A refused dead letter stopped the whole group

**Found by** a reading of the code beside Kafka's and franz-go's own documents.

**How it showed.** With kfake refusing a timestamp or a record, the consumer exited 1. An illegal name for the topic passed the check at the start.

**Cause.** Only a letter's size was expected to be refused, and kadm's `Has` is true for a topic with any other error than its absence.

**Fix.** A refused letter is sent again with a new timestamp, then without its key and headers, and last without its value. Illegal and compacted topics are refused at the start. Workers take turns, since one refusal fails all that the client has queued, and could have cost another worker's letter its value.

**Cost.** Letters are sent by one worker at a time.

**Test.** `TestDeadLettersLastAndKeepTheirEventsTimes` and `TestUnfitTopicsAreRefusedAtTheStart`.
