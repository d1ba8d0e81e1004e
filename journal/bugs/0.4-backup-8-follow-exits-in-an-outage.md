# `--follow` exited if it began in an outage

**Found by** the test of backups. With two of three nodes back, `backup --follow` exited after two minutes. The region then came back active, and said `ok` 3 for 13.

**Cause.** The first connection was tried again only after a network error, and not after a 503.

**Fix.** The default is turned round: only the command's own settings end it, such as an unreadable file, an untrusted certificate or a refused token. The region [still answers](0.4-B9-returning-region-answers.md) for the moment until that backup has found the mark.

**Cost.** With the address of some other server, `--follow` warns for ever instead of exiting.

**Tests.** `history.FollowingOutlastsAClusterThatIsHalfBack` failed before. The finder's script now passes.
