# New features and backups silently lacked imported events whose home was lost

**Found by** the test of leads, on real processes, and listed as B6.

**How it showed.** A new feature read `ok` 9 beside an older one with `ok` 20, and so did a restored standby.

**Cause.** Only its home has an imported event whole, and nothing noted the loss of a home.

**Fix.** The loss [leaves a gap](../flagging-a-loss.md), which flags every key of later features, and travels with exports and backups.

**Cost.** Those events still count only in the features that had them: their other fields are gone.

**Tests.** `sim.ALossFlagsOtherShardsKeysOnlyInLaterFeatures` failed before. The script passes.
