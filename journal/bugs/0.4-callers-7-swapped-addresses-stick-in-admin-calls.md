# Admin calls kept going to the wrong node after two swapped addresses

- **Found by** the test of callers: a minute after the names were right, `status` said "1 of 3 up", and an erasure hung.
- **Cause.** Connections are kept by name while they are in use. The wrong node refused each call, but neither end closed.
- **Fix.** That refusal closes the connection, so the next call looks the name up again. It costs one dial.
- **A sibling.** The `wrong_node` reply of history's transfers closes its connection too. That wasn't staged.
- **Test.** `TestAConnectionToTheWrongNodeIsNotKept`.
