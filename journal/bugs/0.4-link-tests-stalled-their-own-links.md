# Two tests of links stalled their own links

**Found by** CI under the race detector, on a crowded machine. `link.ALoopEchoesFramesOfEverySizeInOrder` got no frame, and `link.ALoopReadsNoFasterThanItsRepliesLeave` a reset.

**Likely cause.** Both sent megabytes before anything read them. A link whose writes stand still for 5 s rightly ends, so the sending had a hidden time limit.
Thirty copies on four cores didn't show it. Slowing the sends did, for both, though the second's link then ended before it was served.

**Fix.** The sends get a head start of a second at most. The frames and checks are the same, and both pass with the slowed sends.
