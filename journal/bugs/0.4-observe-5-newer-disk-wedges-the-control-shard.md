# A newer disk wedged the control shard

**Found by** the test of observers. A node returned on its right disk after a resume from snapshots, and never got its control seat back.

**Cause.** Both histories used the same terms, which are all that tells logs apart. The leader took itself to be behind the joiner, and waited.

**Fix.** Every resume's term rises to the time. It counts seconds, so that a clock which is wrong after a power cut can't take it past a later accepted risk's milliseconds.
After an accepted risk it counts milliseconds too. Terms take about four more bytes. A clock that is behind the lost history's last resume gives no such protection.

**Test.** `sim.ANewerDiskThatTurnsUpAfterALateLossTakesItsSeats` fails without it.
